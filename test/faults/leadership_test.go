package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func waitForLeadership(t *testing.T, cluster *harness.Cluster, node *harness.Node, isLeading bool) {
	harness.WaitUntil(t, fmt.Sprintf("%s leads partitions = %t", node.Name, isLeading), func() error {
		status, err := cluster.Client.GetNode(t.Context(), node.Name)
		if err == nil && (status.LeaderCount > 0) != isLeading {
			return fmt.Errorf("it leads %d partitions", status.LeaderCount)
		}
		return err
	})
}

func TestLeaderWithNearlyFullDiskHandsOverToTheMajority(t *testing.T) {
	const userCount, freeBytes = 48, 200 << 20
	cluster, node, _ := startWithMemoryDisk(t, 3, noteBytes)
	waitForLeadership(t, cluster, node, true)
	restoreDisk := node.FillDisk(freeBytes)
	waitForLeadership(t, cluster, node, false)
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	for index := range userCount {
		userID := fmt.Sprint("user-", index)
		cluster.CreateUsers(userID)
		harness.RequireNoError(t, client.Put(t.Context(), userID, "note", make([]byte, noteBytes)))
	}
	restoreDisk()
	waitForLeadership(t, cluster, node, true)
}

// Log segments and reclamation move a full disk's free space up and down by more than 100 MiB.
func TestNoWriteFailsWhileOneDiskOscillatesAroundItsReserve(t *testing.T) {
	const userCount, lowFreeBytes, highFreeBytes = 24, 200 << 20, 400 << 20
	cluster, node, _ := startWithMemoryDisk(t, 3, noteBytes)
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	for index := range userCount {
		cluster.CreateUsers(fmt.Sprint("user-", index))
	}
	writeNotes := func(freeBytes int64, duration time.Duration) {
		node.FillDisk(freeBytes)
		for index, deadline := 0, time.Now().Add(duration); time.Now().Before(deadline); index++ {
			harness.RequireNoError(t, client.Put(t.Context(), fmt.Sprint("user-", index%userCount), "note", make([]byte, noteBytes)))
		}
	}
	waitForLeadership(t, cluster, node, true)
	writeNotes(lowFreeBytes, 3*time.Second)
	waitForLeadership(t, cluster, node, false)
	const electionsWon = "shredstore_raft_elections_won_total"
	expectedCount := node.ReadMetric(electionsWon)
	writeNotes(highFreeBytes, 6*time.Second)
	if actualCount := node.ReadMetric(electionsWon); actualCount != expectedCount {
		t.Errorf("leadership returned to %s %.0f times", node.Name, actualCount-expectedCount)
	}
}
