package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// The identity file has two slots in different sectors, which are overwritten in turn. A torn
// write thus leaves the previous identity, and a full disk can still be written.
const (
	identityFileName  = "blob-disk"
	identityMagic     = "SHREDVD\x01"
	identityBytes     = len(identityMagic) + 16 + 7*8 + checksumBytes
	identitySlotBytes = 16 << 10
	identitySlotCount = 2
)

// errDiskReplaced means that the directory no longer holds the disk that was opened.
var errDiskReplaced = errors.New("the disk was unmounted, replaced or rolled back")

// identity names a disk and holds its small mutable state.
type identity struct {
	cluster wire.ClusterID
	node    wire.NodeID
	id      blobapi.DiskID
	// sequence grows within a second of each append. The controller records it.
	sequence uint64
	// revision grows with each write of the file, and selects the slot.
	revision uint64
	scrub    scrubCursor
}

func (i identity) encode() []byte {
	encoded := append([]byte(identityMagic), i.cluster[:]...)
	for _, value := range [...]uint64{
		uint64(i.node), uint64(i.id), i.sequence, i.revision, uint64(i.scrub.volume), uint64(i.scrub.offset), uint64(i.scrub.passStartedAt),
	} {
		encoded = wire.AppendUint64(encoded, value)
	}
	return appendChecksum(encoded)
}

// decodeIdentity returns the zero identity if encoded is invalid.
func decodeIdentity(encoded []byte) (i identity) {
	decoder := wire.NewDecoder(trimChecksum(encoded))
	magic := decoder.Next(len(identityMagic))
	decoder.Fill(i.cluster[:])
	i.node, i.id, i.sequence, i.revision = wire.NodeID(decoder.Uint64()), blobapi.DiskID(decoder.Uint64()), decoder.Uint64(), decoder.Uint64()
	i.scrub = scrubCursor{volume: blobapi.VolumeID(decoder.Uint64()), offset: int64(decoder.Uint64()), passStartedAt: int64(decoder.Uint64())}
	if string(magic) != identityMagic || decoder.Finish() != nil {
		return identity{}
	}
	return i
}

func (d *disk) getIdentityPath() string { return d.filesystem.PathJoin(d.directory, identityFileName) }

// visitIdentitySlots passes visit up to sizeBytes of each slot, unless the file is missing.
func (d *disk) visitIdentitySlots(sizeBytes int, visit func(slot []byte)) error {
	file, err := d.filesystem.Open(d.getIdentityPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for slot := range int64(identitySlotCount) {
		encoded, err := readAvailable(file, make([]byte, sizeBytes), slot*identitySlotBytes)
		if err != nil {
			return err
		}
		visit(encoded)
	}
	return nil
}

// readIdentity returns the latest valid slot, or the zero identity if there is none.
func (d *disk) readIdentity() (latest identity, err error) {
	err = d.visitIdentitySlots(identityBytes, func(slot []byte) {
		if candidate := decodeIdentity(slot); candidate.revision > latest.revision {
			latest = candidate
		}
	})
	return latest, err
}

// checkIdentity returns nil if the directory still holds this disk. It usually reads only the page cache.
func (d *disk) checkIdentity() error {
	expected := *d.identity.Load()
	found, err := d.readIdentity()
	// A write in progress may be ahead of expected, and may change the ID.
	if err == nil && (found.revision < expected.revision || (found.id != expected.id && found.id != blobapi.DiskID(d.nextID.Load()))) {
		err = errDiskReplaced
		d.cancel(err)
	}
	return err
}

func (d *disk) isReplaced() bool { return errors.Is(d.checkIdentity(), errDiskReplaced) }

// createIdentity writes a new file, which allocates both slots.
func (d *disk) createIdentity(next identity) error {
	slot := append(next.encode(), make([]byte, identitySlotBytes-identityBytes)...)
	return durable.ReplaceFile(d.filesystem, d.getIdentityPath(), slices.Repeat(slot, identitySlotCount))
}

// storeIdentity writes next and the synced ranges, syncs them and reads the identity back from the device.
func (d *disk) storeIdentity(next identity) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return d.storeIdentityLocked(next)
}

func (d *disk) storeIdentityLocked(next identity) error {
	if err := d.checkIdentity(); err != nil {
		return err
	}
	file, err := d.filesystem.OpenReadWrite(d.getIdentityPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	next.revision = d.identity.Load().revision + 1
	d.nextID.Store(uint64(next.id))
	offset := int64(next.revision%identitySlotCount) * identitySlotBytes
	ranges := d.listSyncedRanges()
	if err := writeAndSync(file, append(next.encode(), encodeSyncedRanges(next.revision, ranges)...), offset); err != nil {
		return err
	}
	evictFromCache(file, protocol.Range{End: identitySlotCount * identitySlotBytes})
	encoded, err := readAvailable(file, make([]byte, identityBytes), offset)
	if err == nil && decodeIdentity(encoded) != next {
		err = fmt.Errorf("%s does not hold what was just written to it", d.getIdentityPath())
	}
	if err == nil {
		d.identity.Store(&next)
		d.storedRanges.Store(&ranges)
	}
	return err
}
