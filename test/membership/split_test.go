package membership

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func countHolders(partitions []client.PartitionStatus) int {
	var nodes []string
	for _, partition := range partitions {
		nodes = append(nodes, partition.Nodes...)
	}
	return len(slices.Compact(slices.Sorted(slices.Values(nodes))))
}

func TestSplitsFailNoRequestAndKeepBackupsRestorable(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2})
	load := startWorkload(t, cluster)
	expectRefusal(t, cluster, "does not exist", "partition", "split", "2")
	var backups sync.WaitGroup
	for range 3 {
		backups.Go(func() {
			if result := cluster.TryCLI("backup", "create"); result.ExitCode != 0 {
				t.Errorf("a backup during splits failed: %s", result.Stderr)
			}
		})
		for _, partition := range cluster.ListPartitions() {
			cluster.SplitPartition(partition.ID)
		}
		backups.Wait()
	}
	if count := len(cluster.ListPartitions()); count != 16 {
		t.Fatalf("%d partitions, expected 16", count)
	}
	load.finishWithoutFailures()
	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("backup", "create", "--json")), &backup))
	cluster.SplitPartition(0)

	wipeNodes(t, cluster, "storage-1", "storage-2", "storage-3")
	cluster.StartNodes(cluster.ListNodes(wire.RoleStorage)...)
	cluster.RunCLI("backup", "restore", backup.ID, "--all", "--yes")
	load.finish()
	var restore sync.WaitGroup
	restore.Go(func() {
		if result := cluster.TryCLI("backup", "restore", backup.ID, "--all", "--overwrite", "--yes"); result.ExitCode != 0 {
			t.Errorf("a restore during splits failed: %s", result.Stderr)
		}
	})
	for _, partition := range cluster.ListPartitions()[:4] {
		cluster.SplitPartition(partition.ID)
	}
	restore.Wait()
	load.finish()
}

func TestRecordsSpreadOnlyAsTheirLoadGrows(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 6, GatewayCount: 1})
	load := startWorkload(t, cluster)
	initial := cluster.ListPartitions()
	if countHolders(initial) != 3 {
		t.Fatalf("a new cluster has partitions %+v, expected them on three nodes", initial)
	}
	cluster.RunCLI("policy", "--partition-requests-per-second", "10")
	stopReaders := load.startReaders()
	defer stopReaders()
	harness.WaitUntil(t, "the partitions split and spread", func() error {
		if partitions := cluster.ListPartitions(); len(partitions) < 2*len(initial) || countHolders(partitions) < 6 {
			return fmt.Errorf("%d partitions are on %d nodes", len(partitions), countHolders(partitions))
		}
		return nil
	})
	stopReaders()
	load.finishWithoutFailures()
}

func TestLargePartitionSplitsByItself(t *testing.T) {
	t.Parallel()
	const userCount, notesPerUser, noteBytes, partitionBytes = 32, 4, 24 << 10, 1 << 20
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1})
	cluster.RunCLI("policy", "--partition-bytes", fmt.Sprint(partitionBytes))
	s3 := cluster.NewS3Client(0)
	for index := range userCount * notesPerUser {
		userID := fmt.Sprint("user-", index%userCount)
		cluster.CreateUsers(userID)
		harness.RequireNoError(t, s3.Put(t.Context(), userID, fmt.Sprint(index), make([]byte, noteBytes)))
	}
	harness.WaitUntil(t, "every partition is measured and small", func() error {
		var recordCount int64
		for _, partition := range cluster.ListPartitions() {
			if recordCount += partition.RecordCount; partition.SizeBytes == nil || *partition.SizeBytes > partitionBytes {
				return fmt.Errorf("partition = %+v", partition)
			}
		}
		if recordCount != userCount*notesPerUser {
			return fmt.Errorf("%d records, expected %d", recordCount, userCount*notesPerUser)
		}
		return nil
	})
}
