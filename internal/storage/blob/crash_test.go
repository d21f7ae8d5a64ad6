package blob

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	testDirectory                  = "/blobs"
	keptVolume    blobapi.VolumeID = 7
	removedVolume blobapi.VolumeID = 8
)

func getTestChunk(number int) (blobapi.ChunkHeader, []byte) {
	header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.UploadID{byte(number / 2)}, Index: uint32(number % 2)}}
	return header, bytes.Repeat([]byte{byte(number + 1)}, 3000+2500*(number%3))
}

// history is what a disk has acknowledged.
type history struct {
	t        *testing.T
	endpoint *transport.Endpoint
	// written holds chunk numbers. The other two hold upload numbers.
	written, deletionRequested, deleted map[int]bool
	id                                  blobapi.DiskID
	sequence                            uint64
}

func newHistory(t *testing.T, endpoint *transport.Endpoint) *history {
	return &history{t: t, endpoint: endpoint, written: map[int]bool{}, deletionRequested: map[int]bool{}, deleted: map[int]bool{}}
}

func (h *history) open(filesystem vfs.FS) (*disk, error) {
	store := NewStore(Config{Endpoint: h.endpoint, Volumes: blobclient.NewWatcher(h.endpoint, nil, nil), Filesystem: filesystem})
	d, err := store.openDisk(h.t.Context(), &detachableFS{FS: filesystem}, testDirectory)
	if err != nil {
		return nil, err
	}
	d.registration.Store(new(registration))
	for _, volume := range []blobapi.VolumeID{keptVolume, removedVolume} {
		d.replicas[volume] = d.newReplica(volume)
		if err := d.replicas[volume].load(); err != nil {
			d.close()
			return nil, err
		}
		close(d.replicas[volume].loaded)
	}
	return d, nil
}

// runWorkload performs every kind of change, from chunk number first on. It carries on after errors.
func (h *history) runWorkload(d *disk, first int) {
	r := d.replicas[keptVolume]
	write := func(numbers ...int) {
		for _, number := range numbers {
			header, data := getTestChunk(first + number)
			d.availableBytes.Store(1 << 30)
			h.written[first+number] = r.storeChunk(header, data, iosched.Foreground) == nil || h.written[first+number]
		}
	}
	remove := func(number int) {
		number += first / 2
		h.deletionRequested[number] = true
		h.deleted[number] = r.storeDecisions(blobapi.NewDeletions(blobapi.UploadID{byte(number)})) == nil
	}
	write(0, 1, 2, 3)
	remove(0)
	_ = r.storeIndex() // It lists the deleted chunks as garbage.
	_ = r.reclaimGarbage()
	// The second copy of a damaged chunk supersedes the one that the stored index calls intact.
	damaged, _ := getTestChunk(first + 2)
	if entry := r.state.Find(damaged.ChunkID); entry.State == blobapi.ChunkIntact {
		r.state.SetState(entry, blobapi.ChunkDamaged)
	}
	write(4, 5, 2)
	_ = r.reclaimGarbage()
	remove(3)
	write(6) // It races its deletion.
	remove(2)
	d.probe()
	h.id, h.sequence = d.identity.Load().id, d.identity.Load().sequence
	_ = r.reclaimGarbage()
	_ = r.storeIndex()
	write(8)
	other := d.replicas[removedVolume]
	header, data := getTestChunk(0)
	_ = errors.Join(other.storeChunk(header, data, iosched.Repair), other.storeDecisions(blobapi.NewDeletions(blobapi.UploadID{9})), other.storeIndex(), other.removeFiles())
}

// check also adds what the disk now holds to the history, since it would acknowledge that too.
func (h *history) check(d *disk, description string) {
	h.t.Helper()
	r := d.replicas[keptVolume]
	testutil.RequireNoError(h.t, r.reclaimGarbage())
	if found := d.identity.Load(); h.id != 0 && (found.id != h.id || found.sequence < h.sequence) {
		h.t.Fatalf("%s: identity = %+v, expected ID %s and sequence %d or more", description, found, h.id, h.sequence)
	}
	for number := range 40 {
		header, expected := getTestChunk(number)
		result, err := r.readChunk(blobapi.ReadRequest{Chunk: header.ChunkID, Length: blobapi.MaxChunkBytes})
		isRequested := h.deletionRequested[number/2]
		switch {
		case err == nil && !bytes.Equal(result.data, expected):
			h.t.Fatalf("%s: chunk %d has other bytes than were written", description, number)
		case errors.Is(err, wire.ErrConflict) != h.deleted[number/2] && (h.deleted[number/2] || !isRequested):
			h.t.Fatalf("%s: chunk %d: error = %v, but deleted = %v", description, number, err, h.deleted[number/2])
		case err != nil && !isRequested && (h.written[number] || !errors.Is(err, wire.ErrNotFound)):
			h.t.Fatalf("%s: chunk %d, acknowledged = %v: %v", description, number, h.written[number], err)
		}
		h.written[number], h.deleted[number/2] = err == nil, errors.Is(err, wire.ErrConflict)
	}
}

func newMemoryDisk(filesystem *vfs.MemFS) *vfs.MemFS {
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	return filesystem
}

type fault struct {
	name string
	err  error
	// isFatal fails every later operation too.
	isFatal bool
	// unsyncedPercent of the unsynced blocks survive. A negative value leaves the machine running.
	unsyncedPercent int
}

// run fails the operation at faultIndex, and then checks the disk across more changes and power losses.
func (f fault) run(h *history, faultIndex int) (operationCount int) {
	memory := newMemoryDisk(vfs.NewCrashableMem())
	d, err := h.open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if operationCount++; operationCount-1 == faultIndex || (f.isFatal && operationCount > faultIndex) {
			return f.err
		}
		return nil
	})))
	if err == nil {
		h.runWorkload(d, 0)
		d.close()
	}
	for round, unsyncedPercent := range []int{f.unsyncedPercent, 0, 50, 0} {
		if unsyncedPercent >= 0 {
			memory = newMemoryDisk(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(uint64(faultIndex), 0))}))
		}
		d = testutil.RequireValue(h.open(memory))
		h.check(d, fmt.Sprintf("fault at operation %d, restart %d", faultIndex, round+1))
		if round == 1 {
			h.runWorkload(d, 20)
		}
		d.close()
	}
	return operationCount
}

func TestFaultAtEveryFilesystemOperation(t *testing.T) {
	endpoint := transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage)
	for _, f := range []fault{
		{"power loss", syscall.EINTR, true, 0}, {"torn power loss", syscall.EINTR, true, 50}, {"kill", syscall.EINTR, true, -1},
		{"one failure, then power loss", syscall.EMFILE, false, 50}, {"full disk, then power loss", syscall.ENOSPC, false, 0},
	} {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			operationCount := f.run(newHistory(t, endpoint), math.MaxInt)
			t.Logf("%d operations", operationCount)
			if operationCount < 100 {
				t.Fatalf("the workload ended after %d operations", operationCount)
			}
			for faultIndex := range operationCount {
				f.run(newHistory(t, endpoint), faultIndex)
			}
		})
	}
}
