package layers

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// The note is missing and the index has changed. No member record tells whether one batch did both.
func TestBatchWhoseMemberRecordsMayHaveExpiredPinsAllObjects(t *testing.T) {
	note, index := objectID{1}, objectID{2}
	lastBatchKey := string(storageapi.LastBatchID[:]) + "p" + string(make([]byte, 18))
	before, after := recordState{metaDigest: Digest{1}}, recordState{metaDigest: Digest{2}}
	for _, testCase := range []struct {
		backupAge time.Duration
		lastBatch recordState
		expected  bool
	}{
		{storageapi.BatchRecordLifetime, after, true},
		{storageapi.BatchRecordLifetime, before, false},
		{storageapi.BatchRecordLifetime - time.Second, after, false},
	} {
		now := time.Now()
		check := BatchCheck{IsSelected: func([]byte) bool { return true }, Now: now, BackupTime: now.Add(-testCase.backupAge)}
		saved := bucketState{lastBatchKey: before, string(note[:]): before, string(index[:]): before}
		current := bucketState{lastBatchKey: testCase.lastBatch, string(index[:]): after}
		if isPinned := check.findPinnedObjects(saved, current)[note]; isPinned != testCase.expected {
			t.Errorf("backup age %v, later batch %t: pinned = %t, expected %t", testCase.backupAge, testCase.lastBatch == after, isPinned, testCase.expected)
		}
	}
}
