package engine

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// writeVersion1Index stores, in the format of release 0.2.0, partitions 7 and 8 with
// one config and crashKeyCount records each.
func writeVersion1Index(t *testing.T, disk vfs.FS, log *memoryLog, users map[wire.PartitionID]wire.StorageID) {
	f := openFixture(t, disk, log)
	for id, user := range users {
		prefix := wire.AppendUint32(nil, uint32(id))
		testutil.RequireNoError(t, f.engine.ingestTable(func(table *tableWriter) error {
			err := errors.Join(table.Set(slices.Concat(prefix, []byte{0}), (&State{AppliedIndex: 9}).encode(nil)),
				table.Set(slices.Concat(prefix, []byte{1}, user[:]), encodeUser(nil, 5, []byte("config"))))
			for number := range crashKeyCount {
				payload := newPayload(int(id) + number)
				entry := Entry{Revision: 6, Pointer: values.NewPointer(log.appendPayload(payload), nil, payload)}
				err = errors.Join(err, table.Set(slices.Concat(prefix, []byte{2}, user[:], newKey(number)), entry.encode(nil)))
			}
			return err
		}))
	}
}

func TestMigrationOfIndexKeysSurvivesACrashAtEveryOperation(t *testing.T) {
	const partitionCount = 16
	users := map[wire.PartitionID]wire.StorageID{7: {0x7f}, 8: {0x80}}
	disk, log := testutil.NewCrashableFS(), newMemoryLog()
	t.Run("setup", func(t *testing.T) { writeVersion1Index(t, disk, log, users) })
	images := recordCrashImages(t, disk, log, func(*fixture) {})
	for imageIndex, image := range append(images, crashImage{disk: disk, log: log}) {
		t.Run(strconv.Itoa(imageIndex), func(t *testing.T) {
			f := &fixture{t: t, fs: image.disk, log: image.log, initialPartitionCount: partitionCount}
			f.openEngine()
			defer f.engine.Close()
			if report := f.reclaim(); report.RecordCount != 2*crashKeyCount {
				t.Errorf("RecordCount = %d, expected %d", report.RecordCount, 2*crashKeyCount)
			}
			for id, user := range users {
				f.partition = f.engine.OpenPartition(id)
				if config, _, err := f.partition.GetConfig(user); err != nil || string(config) != "config" || f.partition.GetDurableIndex() != 9 {
					t.Errorf("partition %d at index %d has config %q, error %v", id, f.partition.GetDurableIndex(), config, err)
				}
				for number := range crashKeyCount {
					f.expectPayload(user, newKey(number), newPayload(int(id)+number))
				}
			}
		})
	}
}
