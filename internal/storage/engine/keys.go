package engine

import (
	"github.com/harbornote/shredstore/internal/api/wire"
)

// section is the first byte of an index key. Except in sectionState a storage ID
// follows it, so a partition is one span of each section and a split moves no key.
type section uint8

const (
	// sectionVersion1 holds the keys of releases up to 0.2.0; see migration.go.
	sectionVersion1 section = iota
	// sectionState holds one State for each partition ID.
	sectionState
	sectionUsers
	// Each EntryKind has one of the next four sections.
	sectionRecords
	sectionRetained
	sectionUploads
	sectionHolds
	sectionEnd

	firstRangeSection = sectionUsers
)

const (
	sectionKeyBytes = 1
	userKeyBytes    = sectionKeyBytes + len(wire.StorageID{})
)

func appendStateKey(buffer []byte, partition wire.PartitionID) []byte {
	return wire.AppendUint32(append(buffer, byte(sectionState)), uint32(partition))
}

// appendSectionKey appends the prefix of every key of user in section.
func appendSectionKey(buffer []byte, section section, user wire.StorageID) []byte {
	return append(append(buffer, byte(section)), user[:]...)
}

func appendUserKey(buffer []byte, user wire.StorageID) []byte {
	return appendSectionKey(buffer, sectionUsers, user)
}

func appendRecordKey(buffer []byte, user wire.StorageID, key []byte) []byte {
	return appendEntryKey(buffer, KindRecord, user, key)
}

func appendEntryKey(buffer []byte, kind EntryKind, user wire.StorageID, key []byte) []byte {
	return append(appendSectionKey(buffer, kind.getSection(), user), key...)
}

func decodeKeyUser(indexKey []byte) wire.StorageID {
	return wire.StorageID(indexKey[sectionKeyBytes:])
}

// getSectionBounds returns the first key of users in section, and the first key after them.
func getSectionBounds(section section, users wire.Range) (lower, upper []byte) {
	lower = appendSectionKey(nil, section, users.Start)
	if users.HasEnd() {
		return lower, appendSectionKey(nil, section, users.End)
	}
	return lower, []byte{byte(section + 1)}
}

// deleteRanges removes the earlier keys of the users in ranges, which ascend, from
// every section. It does not affect the other keys of the same table.
func deleteRanges(table *tableWriter, ranges ...wire.Range) error {
	for section := firstRangeSection; section < sectionEnd; section++ {
		for _, users := range ranges {
			if err := table.deleteUsers(section, users); err != nil {
				return err
			}
		}
	}
	return nil
}
