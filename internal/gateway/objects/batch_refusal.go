package objects

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// storedRefusals depend on the user's records or quota, so another attempt of the same batch could succeed.
// Their messages have no text of the user.
var storedRefusals = []*model.Error{model.ErrPreconditionFailed, model.ErrNoSuchKey, model.ErrEntityTooLarge, userdata.ErrQuotaExceeded}

// findStoredRefusal returns the element of storedRefusals that err matches, or nil.
func findStoredRefusal(err error) *model.Error {
	if index := slices.IndexFunc(storedRefusals, func(refusal *model.Error) bool { return errors.Is(err, refusal) }); index >= 0 {
		return storedRefusals[index]
	}
	return nil
}

// commitRefusal makes result, if it is one of storedRefusals, the outcome of every attempt with the batch's token and
// parameters. It returns result, unless another attempt has stored its outcome first or the commit fails.
func (b *batch) commitRefusal(result error) error {
	refusal, isRefusal := errors.AsType[*model.Error](result)
	if !isRefusal || b.input.Token == "" || findStoredRefusal(refusal) == nil || b.hasStoredOutcome() {
		return result
	}
	encoded, err := json.Marshal(refusal)
	if err != nil {
		return err
	}
	keys := []envelope.RecordKey{b.tokenKey, b.refusalKey}
	err = b.request.TransactToken(b.refusalKey, func(t *userdata.Transaction) (err error) {
		if b.records, err = readRecords(b.request, keys); err != nil || b.hasStoredOutcome() {
			return err
		}
		for _, key := range keys {
			t.RequireRevision(key, 0)
		}
		t.Commit.IsDeletion = b.isDeletion()
		return b.request.PutTokenRecord(b.refusalKey, b.input.Fingerprint, encoded, 0)
	})
	switch {
	case err != nil:
		return err
	case b.hasStoredOutcome():
		return b.repeatOutcome()
	}
	return result
}

// hasStoredOutcome reports whether b.records has the outcome of another attempt.
func (b *batch) hasStoredOutcome() bool {
	return b.findTokenRecord(b.tokenKey) != nil || b.findTokenRecord(b.refusalKey) != nil
}

// repeatOutcome needs hasStoredOutcome.
func (b *batch) repeatOutcome() error {
	if earlier := b.findTokenRecord(b.tokenKey); earlier != nil {
		return b.repeatResponse(earlier)
	}
	var stored model.Error
	if json.Unmarshal(b.records[b.refusalKey].Inline, &stored) != nil || findStoredRefusal(&stored) == nil {
		return fmt.Errorf("decode the stored refusal of a batch: %w", wire.ErrCorrupt)
	}
	return findStoredRefusal(&stored).WithMessage("%s", stored.Message)
}
