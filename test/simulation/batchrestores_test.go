package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// runBatchOperations runs a batch of operations such as "put:KEY", "delete:KEY" and "rename:SOURCE:KEY". A put writes "new".
func (c *cluster) runBatchOperations(operations string) {
	var request client.BatchRequest
	for text := range strings.FieldsSeq(operations) {
		fields := strings.Split(text, ":")
		operation := client.BatchOperation{Type: client.BatchDelete, Key: fields[len(fields)-1]}
		switch fields[0] {
		case "put":
			operation.Type, operation.Body = client.BatchPut, []byte("new")
		case "rename":
			operation.Type, operation.Source = client.BatchRename, fields[1]
		}
		request.Operations = append(request.Operations, operation)
	}
	testutil.RequireValue(c.admin.RunBatch(c.t.Context(), affectedUserID, request))
}

func TestUndoneBatchBlocksNoLaterRestore(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		c.putNotes(affectedUserID, "index")
		request := client.BackupRequest{Operation: client.BackupRestore, BackupID: c.createQuietBackup(), User: affectedUserID, Rollback: true}
		c.runBatchOperations("delete:note put:index")
		testutil.RequireValue(c.admin.RunBackupJob(c.t.Context(), request, nil))
		c.deleteNote(affectedUserID, "note")
		c.putNotes(affectedUserID, "index")
		request.Rollback = false
		if _, err := c.admin.RunBackupJob(c.t.Context(), request, nil); err != nil || c.isObjectMissing("note") {
			c.t.Errorf("the restore has the error %v, expected none and the note", err)
		}
	})
}

// Any further record would be outside the quota, and every listing and backup would scan it.
func TestBatchesLeaveOnlyTheirObjectsAndTokens(t *testing.T) {
	const noteCount = 200
	const expectedCount = 2 + 2*noteCount // The objects "note" and "index", and the token of each batch, which lasts 24 hours.
	simulateWithUser(t, func(c *cluster) {
		for number := range noteCount {
			c.runBatchOperations(fmt.Sprintf("put:note%d put:index", number))
			c.runBatchOperations(fmt.Sprintf("delete:note%d put:index", number))
		}
		time.Sleep(time.Minute) // The partition's leader reports its count meanwhile.
		if recordCount := testutil.RequireValue(c.admin.ListPartitions(c.t.Context())).Partitions[0].RecordCount; recordCount == 0 || recordCount > expectedCount+noteCount/10 {
			c.t.Errorf("the partition reports %d records, expected about %d", recordCount, expectedCount)
		}
	})
}
