package blob

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
)

// Each slot of the identity file lists, after the identity, the synced ranges of the chunks files that no index
// covers. A listed file that is absent has been lost, and a damaged record in a listed range is no torn write.

const (
	syncedRangeBytes    = 3 * 8
	maxSyncedRangeCount = (identitySlotBytes - identityBytes - 8 - 4 - checksumBytes) / syncedRangeBytes
)

// syncedRange is a part of a volume's chunks file in which every record was synced.
type syncedRange struct {
	volume blobapi.VolumeID
	protocol.Range
}

// encodeSyncedRanges includes the slot's revision, because an earlier release overwrites only the identity.
func encodeSyncedRanges(revision uint64, ranges []syncedRange) []byte {
	encoded := wire.AppendUint32(wire.AppendUint64(nil, revision), uint32(len(ranges)))
	for _, synced := range ranges {
		encoded = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(encoded, uint64(synced.volume)), uint64(synced.Start)), uint64(synced.End))
	}
	return appendChecksum(encoded)
}

// decodeSyncedRanges returns revision zero unless slot has a valid list.
func decodeSyncedRanges(slot []byte) (revision uint64, ranges []syncedRange) {
	if len(slot) < identityBytes {
		return 0, nil
	}
	decoder := wire.NewDecoder(slot[identityBytes:])
	revision = decoder.Uint64()
	for range min(decoder.Uint32(), uint32(maxSyncedRangeCount)) {
		ranges = append(ranges, syncedRange{blobapi.VolumeID(decoder.Uint64()), protocol.Range{Start: int64(decoder.Uint64()), End: int64(decoder.Uint64())}})
	}
	expected := encodeSyncedRanges(decodeIdentity(slot[:identityBytes]).revision, ranges)
	if !slices.Equal(decoder.Next(checksumBytes), expected[len(expected)-checksumBytes:]) {
		return 0, nil
	}
	return revision, ranges
}

// loadSyncedRanges adds a replica for each listed volume, even if it has no file. A torn list leaves that of the other slot.
func (d *disk) loadSyncedRanges() error {
	var latestRevision uint64
	var latest []syncedRange
	err := d.visitIdentitySlots(identitySlotBytes, func(slot []byte) {
		if revision, ranges := decodeSyncedRanges(slot); revision > latestRevision {
			latestRevision, latest = revision, ranges
		}
	})
	for _, synced := range latest {
		d.replicas[synced.volume] = d.newReplica(synced.volume)
		d.replicas[synced.volume].files.synced.Store(&synced.Range)
	}
	d.storedRanges.Store(&latest)
	return err
}

// isAwaitingFirstReport reports whether the volume takes uploads, and the controller may not know that it has any.
func (r *replica) isAwaitingFirstReport() bool {
	current := r.disk.store.config.Volumes.GetMap()
	return current.GetVolume(r.volume).IsWritable() && !current.HasHeldChunks(r.volume)
}

// listSyncedRanges returns what the identity file must list, with the volumes first that the controller cannot protect.
func (d *disk) listSyncedRanges() []syncedRange {
	var unreported, unindexed []syncedRange
	for _, r := range d.listReplicas() {
		switch synced := r.files.synced.Load(); {
		case synced == nil || r.isRemoved.Load():
		case r.isAwaitingFirstReport():
			unreported = append(unreported, syncedRange{r.volume, *synced})
		case synced.End > r.files.indexedOffset.Load():
			unindexed = append(unindexed, syncedRange{r.volume, *synced})
		}
	}
	ranges := append(unreported, unindexed...) //nolint:gocritic // unreported is not used again.
	return ranges[:min(len(ranges), maxSyncedRangeCount)]
}

// extendSyncedRange adds a batch that has just been synced. The range excludes the torn records that the load found.
func (r *replica) extendSyncedRange(batch protocol.Range) {
	if previous := r.files.synced.Load(); previous != nil && previous.Start < batch.Start {
		batch.Start = max(previous.Start, r.files.tornEndOffset)
	}
	r.files.synced.Store(&batch)
}

// mayBeTorn reports whether a damaged record belongs to a batch that was possibly never synced.
func (r *replica) mayBeTorn(record protocol.Range, fileBytes int64) bool {
	synced := r.files.synced.Load()
	return record.Start+maxBatchBytes >= fileBytes && (synced == nil || record.Start < synced.Start || record.End > synced.End)
}

// isSyncedFileMissing reports whether the replica lacks a chunks file in which it has synced a chunk.
func (r *replica) isSyncedFileMissing() bool {
	return r.files.synced.Load() != nil && r.files.chunksID.Load() == 0
}

// persistChunksFile returns once the controller or the identity file knows that the replica has a chunks file, which
// holds chunk. It precedes each acknowledgment, and writes only for the first chunks of a volume.
func (r *replica) persistChunksFile(chunk blobapi.ChunkID) error {
	d := r.disk
	isStored := func() bool {
		return slices.ContainsFunc(*d.storedRanges.Load(), func(stored syncedRange) bool { return stored.volume == r.volume })
	}
	if !r.isAwaitingFirstReport() || isStored() {
		return nil
	}
	r.files.synced.CompareAndSwap(nil, new(r.state.Find(chunk).GetRange())) // An earlier process may have stored the chunk.
	result := make(chan error, 1)
	isStarted := d.startTask(func() {
		d.identityMutex.Lock()
		defer d.identityMutex.Unlock()
		if isStored() {
			result <- nil
		} else {
			result <- d.storeIdentityLocked(*d.identity.Load())
		}
	})
	if !isStarted {
		result <- errors.New("the disk is closed")
	}
	if err := <-result; err != nil {
		return fmt.Errorf("record the chunks file of volume %s in %s: %s: %w", r.volume, d.directory, err.Error(), wire.ErrUnavailable)
	}
	return nil
}
