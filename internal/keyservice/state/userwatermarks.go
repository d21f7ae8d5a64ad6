package state

import (
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const userWatermarkPrefix = 0x75 // Key: storage ID. Value: the other fields of keyapi.UserWatermark, as uvarints.

// RaiseRuleGeneration raises the keyapi.UserWatermark.RuleGeneration of User, so a late copy is harmless.
type RaiseRuleGeneration struct {
	User       wire.StorageID `json:"user"`
	Generation int64          `json:"generation"`
}

func (c *RaiseRuleGeneration) apply(tx *transaction) (any, error) {
	return nil, tx.raiseWatermark(keyapi.UserWatermark{User: c.User, RuleGeneration: c.Generation})
}

// raiseWatermark may be called once for each user in a transaction.
func (tx *transaction) raiseWatermark(minimum keyapi.UserWatermark) error {
	stored, err := tx.GetWatermark(minimum.User)
	raised := stored
	if raised.RuleGeneration = max(stored.RuleGeneration, minimum.RuleGeneration); stored.Release.Compare(minimum.Release) < 0 {
		raised.Release = minimum.Release
	}
	if err == nil && raised != stored {
		tx.setRecord(encodeKey(userWatermarkPrefix, raised.User[:]), appendPosition(wire.AppendUvarint(nil, uint64(raised.RuleGeneration)), raised.Release))
	}
	return err
}

func appendPosition(buffer []byte, position storageapi.PartitionPosition) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(buffer, position.Incarnation), position.Index)
}

func decodePosition(decoder *wire.Decoder) storageapi.PartitionPosition {
	return storageapi.PartitionPosition{Incarnation: decoder.Uvarint(), Index: decoder.Uvarint()}
}

func decodeWatermark(user wire.StorageID, value []byte) (keyapi.UserWatermark, error) {
	decoder := wire.NewDecoder(value)
	watermark := keyapi.UserWatermark{User: user, RuleGeneration: int64(decoder.Uvarint()), Release: decodePosition(decoder)}
	if decoder.Finish() != nil {
		return watermark, newCorruptRecordError("user watermark", value)
	}
	return watermark, nil
}

// GetWatermark returns a watermark with only its User if none is stored.
func (s *State) GetWatermark(user wire.StorageID) (keyapi.UserWatermark, error) {
	value, found, err := s.store.Get(nil, encodeKey(userWatermarkPrefix, user[:]))
	if !found || err != nil {
		return keyapi.UserWatermark{User: user}, err
	}
	return decodeWatermark(user, value)
}

// ListWatermarks returns the first limit watermarks of users, in order.
func (s *State) ListWatermarks(users wire.Range, limit int) (watermarks []keyapi.UserWatermark, err error) {
	err = s.scanUsers(userWatermarkPrefix, users, limit, func(user wire.StorageID, value []byte) error {
		watermark, err := decodeWatermark(user, value)
		watermarks = append(watermarks, watermark)
		return err
	})
	return watermarks, err
}
