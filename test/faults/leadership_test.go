package faults

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func TestLeaderWithNearlyFullDiskHandsOverToTheMajority(t *testing.T) {
	const userCount, freeBytes = 48, 200 << 20
	cluster, node, _ := startWithMemoryDisk(t, 3, noteBytes)
	waitForLeadership := func(isLeading bool) {
		harness.WaitUntil(t, fmt.Sprintf("%s leads partitions = %t", node.Name, isLeading), func() error {
			status, err := cluster.Client.GetNode(t.Context(), node.Name)
			if err == nil && (status.LeaderCount > 0) != isLeading {
				return fmt.Errorf("it leads %d partitions", status.LeaderCount)
			}
			return err
		})
	}
	waitForLeadership(true)
	restoreDisk := node.FillDisk(freeBytes)
	waitForLeadership(false)
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	for index := range userCount {
		userID := fmt.Sprint("user-", index)
		cluster.CreateUsers(userID)
		harness.RequireNoError(t, client.Put(t.Context(), userID, "note", make([]byte, noteBytes)))
	}
	restoreDisk()
	waitForLeadership(true)
}
