package database

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const testUserCount = 400

// encodeUserKey puts groups of four users in one bucket, from the first to the last.
func encodeUserKey(index int) []byte {
	bucket := uint64(index/4) * (bucketCount - 1) / (testUserCount/4 - 1)
	key := binary.BigEndian.AppendUint32([]byte{keytree.UserRecordPrefix}, uint32(bucket)<<(32-bucketBits))
	return append(key, bytes.Repeat([]byte{byte(index % 4)}, 28)...)
}

func readRange(t *testing.T, store keytree.Store, lower, upper []byte) (records []byte) {
	testutil.RequireNoError(t, store.Scan(lower, upper, func(key, value []byte) error {
		records = append(append(records, key...), value...)
		return nil
	}))
	return records
}

func requireSameAsPebble(t *testing.T, opened *Database) {
	t.Helper()
	for index := range testUserCount {
		key := encodeUserKey(index)
		expected, _, _ := opened.reader.Get(nil, key)
		if value, found, err := opened.Get(nil, key); err != nil || found != (expected != nil) || !bytes.Equal(value, expected) {
			t.Fatalf("user %d: value %x, found %t, error %v, expected %x", index, value, found, err, expected)
		}
		upper := append(encodeUserKey(index|1), 0)
		if !bytes.Equal(readRange(t, opened, key, upper), readRange(t, &opened.reader, key, upper)) {
			t.Fatalf("the scan from user %d differs", index)
		}
	}
}

func TestUserTableAgreesWithPebble(t *testing.T) {
	for _, capacity := range []int{testUserCount / 4, testUserCount} {
		t.Run(fmt.Sprint("capacity ", capacity), func(t *testing.T) {
			config := Config{ParentDirectory: t.TempDir(), CachedUserCount: capacity, Logger: slog.Default()}
			random := rand.New(rand.NewPCG(1, 1))
			for restart := range 6 {
				opened, err := Open(config)
				testutil.RequireNoError(t, err)
				for step := range 10 {
					writes := make([]keytree.Write, 40)
					for index := range writes {
						value := bytes.Repeat([]byte{byte(random.Uint32())}, keymem.WrappedKeySize)
						writes[index] = keytree.Write{Key: encodeUserKey(random.IntN(testUserCount)), Value: [][]byte{nil, value, value}[random.IntN(3)]}
					}
					testutil.RequireNoError(t, opened.Write(writes))
					if restart == 3 && step == 2 {
						testutil.RequireNoError(t, opened.Clear(t.Context()))
					} else if step == restart {
						opened.loader.Wait()
					}
					requireSameAsPebble(t, opened)
				}
				if isComplete := opened.users.completeCount.Load() == bucketCount; isComplete != (capacity == testUserCount) {
					t.Fatalf("after restart %d, the table is complete = %t", restart, isComplete)
				}
				testutil.RequireNoError(t, opened.Flush(t.Context()))
				testutil.RequireNoError(t, opened.Close())
			}
		})
	}
}

func TestUserStaysVisibleWhileItsBucketIsLoadedAndDropped(t *testing.T) {
	opened, err := Open(Config{ParentDirectory: t.TempDir(), CachedUserCount: testUserCount / 2, Logger: slog.Default()})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	writeUser := func(index int) {
		testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: encodeUserKey(index), Value: make([]byte, keymem.WrappedKeySize)}}))
	}
	writeUser(testUserCount - 1)
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !isDone.Load() {
			if _, found, err := opened.Get(nil, encodeUserKey(testUserCount-1)); !found {
				t.Errorf("the last user is missing, with error %v", err)
				return
			}
		}
	})
	opened.loader.Wait()
	for index := range testUserCount {
		writeUser(index)
	}
	isDone.Store(true)
	reader.Wait()
}

func TestDefaultCacheFitsInTheControlGroup(t *testing.T) {
	if testutil.RerunWithMemoryLimit(t, 1<<30) {
		return
	}
	if userCount, expected := GetDefaultCachedUserCount(), (512<<20)/userEntryBytes; userCount != expected {
		t.Errorf("the cache holds %d users, expected %d", userCount, expected)
	}
}

func TestWriteDoesNotWaitForTheLoadersRead(t *testing.T) {
	var blocksReads, isReadBlocked, isWritten atomic.Bool
	resumed := make(chan struct{})
	filesystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == TableExtension && operation.Offset == 0 && blocksReads.Load() {
			isReadBlocked.Store(true)
			<-resumed
		}
		return nil
	}))
	config := Config{ParentDirectory: t.TempDir(), CachedUserCount: testUserCount, Logger: slog.Default(), FS: filesystem}
	opened := testutil.RequireValue(Open(config))
	oldKey, newKey := bytes.Repeat([]byte{1}, keymem.WrappedKeySize), bytes.Repeat([]byte{2}, keymem.WrappedKeySize)
	for index := range 3 {
		testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: encodeUserKey(index), Value: oldKey}}))
	}
	testutil.RequireNoError(t, opened.Flush(t.Context()))
	testutil.RequireNoError(t, opened.Close())

	blocksReads.Store(true)
	opened = testutil.RequireValue(Open(config))
	defer opened.Close()
	resumeReads := sync.OnceFunc(func() { close(resumed) })
	defer resumeReads()
	testutil.WaitUntil(t, 30*time.Second, "the loader reads a data block", isReadBlocked.Load)
	opened.loader.Go(func() {
		err := opened.Write([]keytree.Write{{Key: encodeUserKey(0)}, {Key: encodeUserKey(1), Value: newKey}, {Key: encodeUserKey(3), Value: newKey}})
		isWritten.Store(err == nil)
	})
	testutil.WaitUntil(t, 10*time.Second, "the write returns", isWritten.Load)
	resumeReads()
	opened.loader.Wait()
	if count := opened.users.completeCount.Load(); count != bucketCount {
		t.Fatalf("completeCount = %d, expected %d", count, bucketCount)
	}
	requireSameAsPebble(t, opened)
}
