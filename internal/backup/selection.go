package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

const (
	// MaxSelectedObjectCount bounds Selection.ObjectIDs, which the controller logs.
	MaxSelectedObjectCount = 100_000
	maxRecordPageBytes     = 12 << 20
)

// Selection narrows a restore. It needs wire.ClusterVersion3.
type Selection struct {
	// Users, unless empty, are the users to restore.
	Users []wire.StorageID `json:"users,omitempty"`
	// ObjectIDs, unless empty, is the concatenation of the sorted IDs of the objects to restore.
	ObjectIDs []byte `json:"object_ids,omitempty"`
	// Subjects names the selected users in the job's events. It needs wire.ClusterVersion5.
	Subjects keyapi.SubjectList `json:"subjects,omitempty"`
	// HasUnsweptUsers is as in export.ImportOptions. It needs wire.ClusterVersion4.
	HasUnsweptUsers bool `json:"has_unswept_users,omitempty"`
}

// listUsersIn returns those of Users that are in users, in order. It returns nil only if Users is empty.
func (s *Selection) listUsersIn(users wire.Range) []wire.StorageID {
	if len(s.Users) == 0 {
		return nil
	}
	listed := slices.DeleteFunc(slices.Clone(s.Users), func(user wire.StorageID) bool { return !users.Contains(user) })
	slices.SortFunc(listed, wire.StorageID.Compare)
	return slices.Compact(listed)
}

// selectObjects returns the records of source that belong to objectIDs.
func selectObjects(source export.Source, objectIDs []byte) export.Source {
	const idBytes = storageapi.ObjectIDBytes
	return &filteredSource{Source: source, isIncluded: func(item *export.Item) bool {
		if item.Kind != export.KindRecord {
			return false
		}
		_, isSelected := sort.Find(len(objectIDs)/idBytes, func(index int) int {
			return bytes.Compare(item.Record.Key[:idBytes], objectIDs[index*idBytes:][:idBytes])
		})
		return isSelected
	}}
}

// RecordsRequest asks for the records that a backup has of User, from the first key after After.
type RecordsRequest struct {
	BackupID string         `json:"backup_id"`
	User     wire.StorageID `json:"user"`
	After    []byte         `json:"after,omitempty"`
}

// ListedRecord is the part of a record from which a gateway decrypts the object's name.
type ListedRecord struct {
	Key  []byte `json:"key"`
	Meta []byte `json:"meta"`
}

// RecordPage answers a RecordsRequest.
type RecordPage struct {
	Records []ListedRecord `json:"records"`
	HasMore bool           `json:"more,omitempty"`
}

var errPageFull = errors.New("the page is full")

// ListRecords lets a gateway select objects by name without access to the repository.
func (s *Store) ListRecords(ctx context.Context, request RecordsRequest) (page RecordPage, _ error) {
	stored, err := s.copyForRequest().findBackup(ctx, request.BackupID)
	if err != nil {
		return page, err
	}
	stored.Entries = layers.ClipEntries(stored.Entries, layers.GetUserRange(request.User, request.User))
	index := slices.IndexFunc(stored.ListRanges(), func(users wire.Range) bool { return users.Contains(request.User) })
	pageBytes := 0
	err = stored.VisitRecords(ctx, s.Files, index, func(item *export.Item, _ func() ([]byte, error)) error {
		if item.User != request.User || bytes.Compare(item.Record.Key, request.After) <= 0 {
			return nil
		}
		if pageBytes += len(item.Record.Key) + len(item.Record.Meta); pageBytes > maxRecordPageBytes {
			return errPageFull
		}
		page.Records = append(page.Records, ListedRecord{Key: bytes.Clone(item.Record.Key), Meta: bytes.Clone(item.Record.Meta)})
		return nil
	})
	if page.HasMore = errors.Is(err, errPageFull); page.HasMore {
		err = nil
	}
	return page, err
}
