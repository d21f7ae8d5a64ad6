package main

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	userCount   = 1_000_000
	noiseBytes  = 8 << 20
	readerCount = 32
)

// recordName is a storage ID followed by a key.
type recordName [32]byte

func (n *recordName) split() (wire.StorageID, []byte) { return wire.StorageID(n[:16]), n[16:] }

// workload is a sequence of writes by users of Zipf-distributed activity, who
// overwrite their own records uniformly.
type workload struct {
	writeCount, recordCount, valueBytes int
	noise                               []byte
	// writes holds the record of each write. users and versions hold the user and
	// the last write of each record. Without overwrites they are nil, so that the
	// workload does not count against a memory limit.
	writes, users, versions []int32
}

func newWorkload(writeCount, valueBytes, overwritePercent int) *workload {
	w := &workload{writeCount: writeCount, recordCount: writeCount, valueBytes: valueBytes, noise: make([]byte, noiseBytes+2*valueBytes)}
	_, _ = cryptorand.Read(w.noise)
	if overwritePercent == 0 {
		return w
	}
	recordsByUser := make([][]int32, userCount)
	for version := range int32(writeCount) {
		user := selectUser(rand.Float64())
		record := int32(len(w.users))
		if owned := recordsByUser[user]; len(owned) > 0 && rand.N(100) < overwritePercent {
			record = owned[rand.N(len(owned))]
		} else {
			recordsByUser[user] = append(recordsByUser[user], record)
			w.users, w.versions = append(w.users, user), append(w.versions, 0)
		}
		w.writes, w.versions[record] = append(w.writes, record), version
	}
	w.recordCount = len(w.users)
	return w
}

// selectUser maps a uniform fraction to a Zipf-distributed user.
func selectUser(fraction float64) int32 { return int32(math.Pow(userCount, fraction)) - 1 }

func (w *workload) getRecord(version int) int32 {
	if w.writes == nil {
		return int32(version)
	}
	return w.writes[version]
}

func (w *workload) describeRecord(record int32) (user, version int32) {
	if w.writes == nil {
		return selectUser(float64(hashNumber(uint64(record))) / math.MaxUint64), record
	}
	return w.users[record], w.versions[record]
}

func hashNumber(number uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	number *= multiplier
	return (number ^ number>>32) * multiplier
}

func (w *workload) fillName(name *recordName, record int32) {
	user, _ := w.describeRecord(record)
	for index, seed := range []uint64{uint64(user), ^uint64(user), uint64(record), ^uint64(record)} {
		binary.BigEndian.PutUint64(name[8*index:], hashNumber(seed))
	}
}

// getValue returns the incompressible value of a write: half to one and a half
// times the mean size.
func (w *workload) getValue(version int) []byte {
	hash := hashNumber(uint64(version))
	return w.noise[hash%noiseBytes:][:w.valueBytes/2+int(hash>>32)%w.valueBytes]
}

func (w *workload) verifyRandomReads(values store, readCount int) {
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			var name recordName
			var scratch []byte
			for range readCount / readerCount {
				record := rand.N(int32(w.recordCount))
				_, version := w.describeRecord(record)
				w.fillName(&name, record)
				if value, err := values.get(&name, &scratch); err != nil {
					exitOnError(err)
				} else if !bytes.Equal(value, w.getValue(int(version))) {
					exitOnError(fmt.Errorf("record %d has a wrong value", record))
				}
			}
		})
	}
	readers.Wait()
}
