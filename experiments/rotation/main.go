// Command rotation compares one epoch per erasure with batched epochs, for one
// shape of the key tree. It runs the leader's whole epoch (root shares, rotation,
// log write with fsync, check and commit to Pebble), and also times
// creations and lookups.
// journal/rotation-batching.md has the results.
package main

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
)

var (
	directory     = flag.String("dir", "", "empty directory for the database and log; required")
	fanoutBits    = flag.Uint("fanout-bits", 4, "base-2 logarithm of the fan-out")
	depth         = flag.Uint("depth", 5, "levels below the root")
	userCount     = flag.Int("users", 2_500_000, "users to create")
	densityBits   = flag.Uint("density-bits", 0, "bits zeroed in every subject: N gives the leaf size of 2^N times the users")
	phaseDuration = flag.Duration("duration", 2*time.Second, "duration of each phase")
)

type experiment struct {
	store      kvtest.Store
	logFile    *os.File
	tree       *keytree.Tree
	keyring    *keytree.Keyring
	recipients []seal.Recipient
	// Users are removed from the first half, and looked up in the second.
	removedCount int
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func main() {
	if flag.Parse(); *directory == "" {
		log.Fatal("-dir is required")
	}
	e := newExperiment()
	e.createUsers()
	const lookupWorkerCount = 8
	for _, phase := range []string{"cold node keys", "warm node keys"} {
		stopLookups := e.startLookups(lookupWorkerCount)
		time.Sleep(*phaseDuration)
		fmt.Printf("%s: %.0f lookups/s\n", phase, stopLookups())
	}
	for _, batchSize := range []int{1, 32, 1024} {
		e.removeUsers(batchSize)
	}
}

func newExperiment() *experiment {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 512 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	e := &experiment{store: kvtest.Store{DB: requireValue(pebble.Open(filepath.Join(*directory, "tree"), options))}}
	e.logFile = requireValue(os.Create(filepath.Join(*directory, "log")))
	e.tree = requireValue(keytree.Open(keytree.Config{
		Store: e.store, Shape: keytree.Shape{FanoutBits: uint8(*fanoutBits), Depth: uint8(*depth)},
	}))
	for member := range wire.NodeID(5) {
		key := requireValue(requireValue(seal.Open(new(sealtest.Device))).GenerateKey(seal.Checkpoint{}))
		e.recipients = append(e.recipients, seal.Recipient{Member: member, PublicKey: key.PublicKey})
	}
	return e
}

// commitUpdate returns the number of bytes logged.
func (e *experiment) commitUpdate(update *keytree.Update, header []byte) int {
	entry := update.AppendTo(header)
	requireValue(e.logFile.Write(entry))
	requireSuccess(e.logFile.Sync())
	decoded := requireValue(keytree.DecodeUpdate(wire.NewDecoder(entry[len(header):])))
	requireSuccess(e.tree.Commit(requireValue(e.tree.Check(decoded)), e.store.Write))
	return len(entry)
}

func makeSubjects(start, count int) []wire.Subject {
	subjects := make([]wire.Subject, count)
	for index := range subjects {
		subject := sha256.Sum256(wire.AppendUint64(nil, uint64(start+index)))
		// The first bits stay random, because the root's children are built in parallel.
		const randomBits = 5
		zeroedMask := (uint64(1)<<*densityBits - 1) << (64 - randomBits - *densityBits)
		binary.BigEndian.PutUint64(subject[:], binary.BigEndian.Uint64(subject[:])&^zeroedMask)
		subjects[index] = subject
	}
	return subjects
}

func (e *experiment) createUsers() {
	const batchSize = 10_000
	root := keymem.GenerateKey()
	start, loggedBytes := time.Now(), e.commitUpdate(e.tree.BuildGenesis(root), nil)
	keyring := requireValue(e.tree.Unlock(root))
	for index := 0; index < *userCount; index += batchSize {
		loggedBytes += e.commitUpdate(requireValue(keyring.BuildInsert(makeSubjects(index, batchSize))), nil)
	}
	fmt.Printf("creation: %.0f users/s, %d log bytes each\n", float64(*userCount)/time.Since(start).Seconds(), loggedBytes / *userCount)
	requireSuccess(e.store.DB.Flush())
	e.keyring = requireValue(e.tree.Unlock(root))
}

// startLookups returns a function that stops the lookups and returns their rate.
func (e *experiment) startLookups(workerCount int) func() float64 {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	var lookupCount atomic.Int64
	start := time.Now()
	for range workerCount {
		workers.Go(func() {
			const batchSize = 100
			for !isStopped.Load() {
				for _, subject := range makeSubjects(*userCount/2+rand.IntN(*userCount/2-batchSize), batchSize) {
					requireValue(e.keyring.Lookup(subject)).Destroy()
				}
				lookupCount.Add(batchSize)
			}
		})
	}
	return func() float64 {
		isStopped.Store(true)
		workers.Wait()
		return float64(lookupCount.Load()) / time.Since(start).Seconds()
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (e *experiment) removeUsers(batchSize int) {
	start, startCPUTime, count, loggedBytes := time.Now(), getCPUTime(), 0, 0
	for ; time.Since(start) < *phaseDuration && e.removedCount+batchSize <= *userCount/2; count += batchSize {
		root, sealed, err := seal.GenerateRoot(wire.ClusterID{}, e.recipients)
		requireSuccess(err)
		update := requireValue(e.keyring.BuildRemoval(makeSubjects(e.removedCount, batchSize), root))
		root.Destroy()
		loggedBytes += e.commitUpdate(update, sealed.AppendTo(nil))
		e.removedCount += batchSize
	}
	fmt.Printf("batches of %d: %.0f removals/s, %d log bytes and %d us of CPU each\n", batchSize,
		float64(count)/time.Since(start).Seconds(), loggedBytes/max(count, 1), (getCPUTime()-startCPUTime).Microseconds()/int64(max(count, 1)))
}
