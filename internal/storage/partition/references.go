package partition

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// referencePageRecords is the number of records after which a page ends with the current user.
const referencePageRecords = 128 << 10

func (r *replica) serveListReferencedVolumes(request *wire.Decoder, reply []byte) ([]byte, error) {
	var first wire.StorageID
	request.Fill(first[:])
	if request.Finish() != nil {
		return nil, request.Err()
	}
	if r.isIncomplete() {
		return nil, fmt.Errorf("partition %d is being restored: %w", r.partition.ID(), wire.ErrConflict)
	}
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	users, volumes := view.GetRange(), map[blobapi.VolumeID]bool{}
	for _, kind := range []engine.EntryKind{engine.KindRecord, engine.KindRetained} {
		recordCount, lastUser := 0, first
		err := view.VisitEntries(kind, first, 0, false, func(item *engine.Item) error {
			if recordCount >= referencePageRecords && item.User != lastUser && users.Contains(item.User) {
				users.End = item.User
			}
			if !users.Contains(item.User) {
				return errStopVisit
			}
			recordCount, lastUser = recordCount+1, item.User
			for _, blob := range item.Blobs {
				for _, extent := range blob.Extents {
					volumes[extent.Volume] = true
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopVisit) {
			return nil, err
		}
	}
	reply = users.Append(wire.AppendUvarint(reply, view.GetIndex()))
	return storageapi.AppendVolumes(reply, slices.Collect(maps.Keys(volumes))), nil
}
