package lifecycle

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// SchedulePart gives a part that the request's transaction will write the expiry of upload, by the transaction's rules.
func SchedulePart(r *userdata.Request, upload, part *userdata.Record) error {
	rules, err := r.LoadExpiryRules()
	if err == nil {
		part.Expiry = evaluateRecord(r, &rules, upload).Expiry
	}
	return err
}

// needsUpload reports whether stored is a part whose schedule only evaluatePart can tell.
func needsUpload(rules *userdata.ExpiryRules, stored *userdata.Record) bool {
	return stored.Key.Kind == envelope.KindPart && rules.IsUploadHintVoid(&stored.Expiry)
}

// evaluatePart returns the schedule of the upload of part. A part whose upload has ended is due.
func evaluatePart(r *userdata.Request, rules *userdata.ExpiryRules, part *userdata.Record) (expiry.Schedule, error) {
	result, err := r.Storage.Get(r.Context, r.KeyHandle.StorageID(), envelope.RecordKey{Object: part.Key.Object, Kind: envelope.KindUpload, ID: part.Key.ID}.Append(nil))
	if err != nil || !result.Found {
		return expiry.Schedule{Expiry: part.Expiry, DueAt: storageapi.DueAtOnce}, err
	}
	var upload userdata.Record
	if err := r.DecryptRecord(&result.Record, &upload); err != nil {
		return expiry.Schedule{}, err
	}
	return evaluateRecord(r, rules, &upload), nil
}
