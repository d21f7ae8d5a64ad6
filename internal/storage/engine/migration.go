package engine

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Up to release 0.2.0 a key was a partition ID of 4 bytes, whose first byte is
// always sectionVersion1, then one of these sections, and then the storage ID.
const (
	version1SectionState = iota
	version1SectionUsers
	version1SectionRecords

	version1PrefixBytes = 4 + 1
	// guardPartition is above every partition ID of those releases.
	guardPartition = 1<<24 - 1
)

// convertVersion1Key returns the current form of a key. It may modify key.
func convertVersion1Key(key []byte) []byte {
	if len(key) < version1PrefixBytes || section(key[0]) != sectionVersion1 {
		return key
	}
	switch key[version1PrefixBytes-1] {
	case version1SectionUsers:
		key[version1PrefixBytes-1] = byte(sectionUsers)
	case version1SectionRecords:
		key[version1PrefixBytes-1] = byte(sectionRecords)
	default:
		return appendStateKey(nil, wire.PartitionID(binary.BigEndian.Uint32(key)))
	}
	return key[version1PrefixBytes-1:]
}

// migrateIndex converts the keys of an older release. Each partition is converted
// by one atomic ingestion, so the next start continues after a crash.
func (e *Engine) migrateIndex() error {
	guardKey := append(wire.AppendUint32(nil, guardPartition), version1SectionState)
	iterator, err := e.database.NewIter(&pebble.IterOptions{UpperBound: guardKey})
	if err != nil {
		return err
	}
	if iterator.First() {
		// This state has an unknown format, so an older release refuses to open the index. Otherwise it would treat
		// the converted index as damaged, and discard the store.
		err = e.ingestTable(func(table *tableWriter) error { return table.Set(guardKey, []byte{0, indexFormatVersion}) })
	}
	for err == nil && iterator.Valid() {
		err = e.ingestTable(func(table *tableWriter) error { return convertPartition(table, iterator) })
	}
	return errors.Join(err, iterator.Close())
}

// convertPartition advances iterator past the partition of its current key.
func convertPartition(table *tableWriter, iterator *pebble.Iterator) error {
	id := binary.BigEndian.Uint32(iterator.Key())
	end := wire.AppendUint32(nil, id+1)
	err := table.writer.DeleteRange(wire.AppendUint32(nil, id), end)
	var key []byte
	for ; err == nil && iterator.Valid() && bytes.Compare(iterator.Key(), end) < 0; iterator.Next() {
		key = append(key[:0], iterator.Key()...)
		err = table.Set(convertVersion1Key(key), iterator.Value())
	}
	return errors.Join(err, iterator.Error())
}
