package state

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

// The first byte of a record's key. The key tree owns 1 to 3 and the receipt log
// owns 4. A new format takes a new prefix.
const (
	tombstonePrefix  = 16 + iota // Key: subject. Value: Tombstone.
	pendingPrefix                // Key: request sequence. Value: PendingErasure.
	revocationPrefix             // Key: feed offset. Value: storage ID, and optionally restrictionMarker.
	erasedPrefix                 // Key: storage ID. Value: empty.
	checkpointPrefix             // Key: log size. Value: signed note.
	listingPrefix                // Key: chunk index. Value: encrypted user IDs.
	usagePrefix                  // Key: access key ID. Value: accessKeyUsage.

	checksumPrefix = 0x80 // Key: HistoryPosition.Sequence. Value: HistoryPosition.Checksum. The prefixes of schedules follow.

	controlPrefix = 0xf0 // Value: Control in JSON.
	// The progress record sorts last, so an interrupted import lacks it.
	progressPrefix = 0xf1 // Value: Progress.
)

// errStopScan ends a scan early.
var errStopScan = errors.New("scan stopped")

func encodeKey(prefix byte, suffix []byte) []byte {
	return append(append(make([]byte, 0, 1+len(suffix)), prefix), suffix...)
}

func encodeIndexKey(prefix byte, index uint64) []byte {
	return wire.AppendUint64([]byte{prefix}, index)
}

// encodeFixed encodes a struct of fixed-size fields in declaration order.
func encodeFixed(record any) []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, record)
	if err != nil {
		panic(fmt.Sprintf("record type %T has no fixed size: %v", record, err))
	}
	return encoded
}

func readFixed[Record any](store keytree.Store, key []byte) (record Record, found bool, err error) {
	value, found, err := store.Get(nil, key)
	if err != nil || !found {
		return record, false, err
	}
	if length, err := binary.Decode(value, binary.BigEndian, &record); err != nil || length != len(value) {
		return record, false, newCorruptRecordError(fmt.Sprintf("%T", record), value)
	}
	return record, true, nil
}

func readJSON[Record any](store keytree.Store, key []byte) (record Record, found bool, err error) {
	value, found, err := store.Get(nil, key)
	if found && json.Unmarshal(value, &record) != nil {
		return record, false, newCorruptRecordError(fmt.Sprintf("%T", record), value)
	}
	return record, found, err
}

func (tx *transaction) setJSON(key []byte, record any) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return fmt.Errorf("encode record of type %T: %w", record, err)
	}
	tx.setRecord(key, encoded)
	return nil
}

func newCorruptRecordError(name string, value []byte) error {
	return fmt.Errorf("%s record of %d bytes is malformed: %w", name, len(value), wire.ErrCorrupt)
}

// scanIndexed visits at most limit records of prefix with an index of at least start.
func (s *State) scanIndexed(prefix byte, start uint64, limit int, visit func(index uint64, value []byte) error) error {
	if limit <= 0 {
		return nil
	}
	return s.scanRange(encodeIndexKey(prefix, start), []byte{prefix + 1}, limit, func(key, value []byte) error {
		return visit(binary.BigEndian.Uint64(key[1:]), value)
	})
}

// scanUsers is scanRange for the records of prefix whose key is a storage ID in users.
func (s *State) scanUsers(prefix byte, users wire.Range, limit int, visit func(user wire.StorageID, value []byte) error) error {
	upper := []byte{prefix + 1}
	if users.HasEnd() {
		upper = encodeKey(prefix, users.End[:])
	}
	return s.scanRange(encodeKey(prefix, users.Start[:]), upper, limit, func(key, value []byte) error { return visit(wire.StorageID(key[1:]), value) })
}

// scanRange visits at most limit records, and at least one, from lower up to upper.
func (s *State) scanRange(lower, upper []byte, limit int, visit func(key, value []byte) error) error {
	err := s.store.Scan(lower, upper, func(key, value []byte) error {
		if err := visit(key, value); err != nil {
			return err
		}
		if limit--; limit <= 0 {
			return errStopScan
		}
		return nil
	})
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// ReadView returns the view that store holds. Its fields are zero if the store
// is empty or its import was interrupted.
func ReadView(store keytree.Store) (*View, error) {
	progress, found, err := readFixed[Progress](store, []byte{progressPrefix})
	view := &View{Progress: progress, Control: &Control{}}
	if err != nil || !found {
		return view, err
	}
	if view.Schedules, _, err = readFixed[schedule.Summary](store, []byte{scheduleSummaryPrefix}); err != nil {
		return view, err
	}
	value, found, err := store.Get(nil, []byte{controlPrefix})
	if found && json.Unmarshal(value, view.Control) != nil {
		err = newCorruptRecordError("control", value)
	}
	return view, err
}

// InspectRecord decodes any record for an offline audit. It returns the control
// record or the subject of a tombstone if that is what the record holds.
func InspectRecord(key, value []byte) (control *Control, erased *wire.Subject, tombstone Tombstone) {
	if bytes.Equal(key, []byte{controlPrefix}) && json.Unmarshal(value, &control) == nil {
		return control, nil, Tombstone{}
	}
	if len(key) == 1+len(wire.Subject{}) && key[0] == tombstonePrefix {
		if tombstone, err := decodeTombstone(value); err == nil {
			return nil, new(wire.Subject(key[1:])), tombstone
		}
	}
	return nil, nil, Tombstone{}
}
