package blob

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const testDiskID blobapi.DiskID = 5

var testMapVersion = placement.Version{HistoryID: 1, Index: 1}

// staticController has opened keptVolume, and never learns of its chunks.
type staticController struct{}

func (staticController) Call(context.Context, transport.Lane, wire.Method, []byte) ([]byte, error) {
	volume := blobapi.Volume{ID: keptVolume, Generation: 1, State: blobapi.VolumeOpen, Members: [blobapi.ReplicaCount]blobapi.DiskID{testDiskID}}
	return json.Marshal(blobapi.Update{Version: testMapVersion, Volumes: blobapi.VolumeList{volume}})
}

// openMember opens the disk in a new store, as a member of keptVolume. No probe runs.
func openMember(t *testing.T, filesystem vfs.FS) *replica {
	endpoint := transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage)
	watcher := blobclient.NewWatcher(endpoint, staticController{}, nil)
	var background sync.WaitGroup
	background.Go(func() { watcher.Run(t.Context()) })
	t.Cleanup(background.Wait)
	testutil.RequireNoError(t, watcher.RefreshMap(t.Context(), time.Minute))
	store := NewStore(Config{Endpoint: endpoint, Volumes: watcher, Filesystem: filesystem})
	d := testutil.RequireValue(store.openDisk(t.Context(), &detachableFS{FS: filesystem}, testDirectory))
	t.Cleanup(d.close)
	d.registration.Store(&registration{id: testDiskID, version: testMapVersion})
	r := d.getReplica(keptVolume)
	testutil.WaitUntil(t, time.Minute, "the replica is loaded", func() bool { return r.waitUntilLoaded(t.Context()) == nil })
	return r
}

func uploadTestChunk(t *testing.T, r *replica, number int) error {
	header, data := getTestChunk(number)
	_, err := writeChunk(t.Context(), r, r.getAssignment().Volume.GetTarget(testDiskID), wire.NewDecoder(append(header.Append(nil), data...)))
	return err
}

func TestFileThatVanishesBeforeItsFirstReportTakesNoChunks(t *testing.T) {
	memory := newMemoryDisk(vfs.NewCrashableMem())
	r := openMember(t, memory)
	testutil.RequireNoError(t, uploadTestChunk(t, r, 0))
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(t, crashed.Remove(r.getPath(chunksSuffix)))
	for range 2 { // The record of the file survives a probe and another restart.
		r = openMember(t, newMemoryDisk(crashed))
		testutil.RequireError(t, uploadTestChunk(t, r, 1), wire.ErrUnavailable)
		encoded := testutil.RequireValue(json.Marshal(blobapi.ReplicaReportList{r.getReport(testDiskID)}))
		var reports blobapi.ReplicaReportList
		if testutil.RequireNoError(t, json.Unmarshal(encoded, &reports)); !reports[0].HasLostChunkFile || reports[0].SyncedMembers != 0 {
			t.Errorf("report = %+v, expected HasLostChunkFile", reports[0])
		}
		r.disk.probe()
		crashed = crashed.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestOnlyAnUnconfirmedLastRecordCountsAsTorn(t *testing.T) {
	for isProbed, expectedDamagedCount := range map[bool]uint64{true: 1, false: 0} {
		memory := newMemoryDisk(vfs.NewCrashableMem())
		r := openMember(t, memory)
		testutil.RequireNoError(t, uploadTestChunk(t, r, 0))
		lastOffset, _ := r.state.GetProgress()
		if testutil.RequireNoError(t, uploadTestChunk(t, r, 1)); isProbed {
			r.disk.probe()
		}
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		file := testutil.RequireValue(crashed.OpenReadWrite(r.getPath(chunksSuffix), vfs.WriteCategoryUnspecified))
		testutil.RequireNoError(t, errors.Join(writeAndSync(file, []byte("damage"), lastOffset+recordHeaderBytes), file.Close()))
		if report := openMember(t, newMemoryDisk(crashed)).getReport(testDiskID); report.DamagedCount != expectedDamagedCount {
			t.Errorf("isProbed = %t: DamagedCount = %d, expected %d", isProbed, report.DamagedCount, expectedDamagedCount)
		}
	}
}
