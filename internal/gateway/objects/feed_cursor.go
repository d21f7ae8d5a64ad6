package objects

import (
	"encoding/base64"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

var (
	errInvalidCursor = model.ErrInvalidArgument.WithMessage("The cursor is not one that this bucket has returned.")
	errWiderPrefix   = model.ErrInvalidArgument.WithMessage("The prefix does not start with the one for which the cursor was returned.")
)

// feedCursor is the state of a change feed. The feed runs in passes over the object IDs, and each
// pass reports the objects that have changed after the position at which the previous one began.
type feedCursor struct {
	// since is that position. It is zero in the first pass, which reports every object that exists.
	since storageapi.Stamp
	// passStart is the position at which the current pass began, and after the last object ID
	// that it has examined. Both are zero between two passes.
	passStart storageapi.Stamp
	after     envelope.ObjectID
	// prefixLength and prefixHash identify the prefix outside of which changes have been left out.
	prefixLength uint32
	prefixHash   [8]byte
}

// appendFixedStamp takes a fixed length, so that the length of a cursor reveals nothing.
func appendFixedStamp(buffer []byte, stamp storageapi.Stamp) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, stamp.Incarnation), stamp.Term), stamp.Revision)
}

func decodeFixedStamp(decoder *wire.Decoder) storageapi.Stamp {
	return storageapi.Stamp{Incarnation: decoder.Uint64(), Term: decoder.Uint64(), Revision: decoder.Uint64()}
}

// formatCursor returns cursor as clients see it, for a page that was limited to prefix.
func formatCursor(r *userdata.Request, cursor *feedCursor, prefix string) (text string, err error) {
	err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		prefixHash := envelope.HashCursorPrefix(userKey, prefix)
		state := append(appendFixedStamp(appendFixedStamp(nil, cursor.since), cursor.passStart), cursor.after[:]...)
		state = append(wire.AppendUint32(state, uint32(len(prefix))), prefixHash[:]...)
		text = base64.RawURLEncoding.EncodeToString(envelope.EncryptCursor(userKey, state))
		return nil
	})
	return text, err
}

// parseCursor is the inverse of formatCursor, and returns the zero cursor for an empty text.
func parseCursor(r *userdata.Request, text string) (cursor feedCursor, _ error) {
	if text == "" {
		return cursor, nil
	}
	ciphertext, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return cursor, errInvalidCursor
	}
	err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		state, err := envelope.DecryptCursor(userKey, ciphertext)
		decoder := wire.NewDecoder(state)
		cursor.since, cursor.passStart = decodeFixedStamp(decoder), decodeFixedStamp(decoder)
		decoder.Fill(cursor.after[:])
		cursor.prefixLength = decoder.Uint32()
		decoder.Fill(cursor.prefixHash[:])
		if err != nil || decoder.Finish() != nil {
			return errInvalidCursor
		}
		return nil
	})
	return cursor, err
}

// checkPrefix refuses a prefix with keys whose changes the earlier pages of cursor have left out.
func (c *feedCursor) checkPrefix(r *userdata.Request, prefix string) error {
	return r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		length := int(c.prefixLength)
		if length > len(prefix) || length > 0 && envelope.HashCursorPrefix(userKey, prefix[:length]) != c.prefixHash {
			return errWiderPrefix
		}
		return nil
	})
}
