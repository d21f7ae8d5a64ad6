package simulation

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func listStores(m *machine) []string {
	return testutil.RequireValue(filepath.Glob(filepath.Join(m.config.DataDirectory, "store-*")))
}

// A node that took its store for corrupt would continue with a new one.
func TestPowerLossAtAnyStepOfAStartCorruptsNoStore(t *testing.T) {
	const stepCount = 16
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		for _, m := range c.listMachines(wire.RoleStorage) {
			stores := listStores(m)
			c.load.ProbeWrites(noteBytes)
			for _, stepIndex := range slices.Concat(c.random.Perm(stepCount), c.random.Perm(stepCount)) {
				m.losePower()
				injected := injectAtStep([]*machine{m}, "/index", stepIndex, (*machine).losePower)
				m.start()
				select {
				case <-injected:
				case <-time.After(50 * time.Millisecond): // The start has fewer steps.
				}
			}
			c.endFaults()
			c.waitForRepair()
			if current := listStores(m); !slices.Equal(current, stores) {
				c.t.Fatalf("%s has the stores %v, expected %v", m, current, stores)
			}
		}
	})
}

// A gateway updates a cached listing from the changes since it was read. The child of a split has no
// log from its start, so its replicas are rebuilt from snapshots.
func TestListingShowsADeletionAfterEveryReplicaWasRebuilt(t *testing.T) {
	const userCount = 12
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, reader, writer := c.t.Context(), c.newS3Client(0), c.newS3Client(1)
		forEachUser := func(action func(userID string)) {
			for index := range userCount {
				action(fmt.Sprint("halina-", index))
			}
		}
		requireObjectCount := func(userID string, expected int) {
			if listed := testutil.RequireValue(reader.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &userID})); len(listed.Contents) != expected {
				c.t.Errorf("%s has %d objects, expected %d", userID, len(listed.Contents), expected)
			}
		}
		forEachUser(func(userID string) {
			testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
			testutil.RequireNoError(c.t, writer.Put(ctx, userID, "kept", nil))
			testutil.RequireNoError(c.t, writer.Put(ctx, userID, "deleted", nil))
		})
		parent := c.listPartitions()[0]
		testutil.RequireValue(c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation}))
		c.waitForRepair()
		forEachUser(func(userID string) {
			requireObjectCount(userID, 2)
			testutil.RequireValue(writer.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: new("deleted")}))
		})
		for _, m := range c.listMachines(wire.RoleStorage) {
			c.waitUntilSafeToStop([]*machine{m})
			m.wipeDataDirectory()
			c.waitForRepair()
		}
		forEachUser(func(userID string) { requireObjectCount(userID, 1) })
	})
}

// Two replicas acknowledge a write. One of them loses it in a rollback, and meets the third while the other is silent.
func TestRolledBackReplicaWaitsForTheSilentOne(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		nodes := c.shuffleMachines(wire.RoleStorage)
		silent, rolledBack, lagging := nodes[0], nodes[1], nodes[2]
		c.isolate(lagging)
		c.load.ProbeWrites(noteBytes)
		c.cutLinks(nodes, c.listMachines(wire.RoleKey)) // No heartbeat reports the writes.
		snapshot := rolledBack.copyDataDirectory()
		c.load.ProbeWrites(noteBytes)
		rolledBack.wipeDataDirectory()
		testutil.RequireNoError(c.t, os.Rename(snapshot, rolledBack.config.DataDirectory))
		forEach(c.listMachines(wire.RoleGateway), (*machine).kill) // They would remember the writes.
		c.endFaults()
		c.isolate(silent)
		forEach(c.machines, (*machine).start)
		time.Sleep(15 * time.Second)
	})
}

func TestPowerLossOfAllMachinesLosesNoAcknowledgedWrite(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		for _, sizeBytes := range []int{noteBytes, photoBytes} {
			c.load.ProbeWrites(sizeBytes)
			forEach(c.machines, (*machine).losePower)
			c.waitForRepair()
		}
	})
}
