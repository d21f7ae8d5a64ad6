package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func (c *cluster) requireUnsafeToStop(m *machine) {
	c.t.Helper()
	if response := testutil.RequireValue(c.admin.PreviewSafeToStop(c.t.Context(), m.name)); response.IsSafe {
		c.t.Errorf("%s is safe to stop, expected a refusal", m)
	}
}

func TestNodeIsNotSafeToStopIfItsPeersCannotReachEachOther(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		nodes := c.shuffleMachines(wire.RoleStorage)
		c.waitUntilSafeToStop(nodes[:1])
		c.cutLinks(nodes[1:2], nodes[2:])
		c.requireUnsafeToStop(nodes[0])
	})
}

func TestNodeIsNotSafeToStopJustAfterAnotherBlobDiskHung(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.ProbeWrites(photoBytes)
		c.load.StopLoad()
		nodes := c.shuffleMachines(wire.RoleStorage)
		c.waitUntilSafeToStop(nodes[:1])
		_, release := hangSyncs(nodes[1], "/blobs/")
		defer release()
		c.requireUnsafeToStop(nodes[0])
	})
}

func TestRepairAvoidsANodeWithAWrongAddress(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 8}, func(c *cluster) {
		unreachable, dead := c.addMachine(wire.RoleStorage), c.listMachines(wire.RoleStorage)[0]
		unreachable.config.AdvertiseAddress, unreachable.config.Zone = formatAddress(unreachable.ip, peerPort+100), dead.config.Zone
		spare := c.addMachine(wire.RoleStorage)
		spare.config.Zone = dead.config.Zone
		testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"repair_delay_seconds": 4}))
		dead.losePower()
		forEach([]*machine{unreachable, spare}, (*machine).start)
		c.waitUntil("every partition is healthy without both nodes", func() error {
			for _, partition := range c.listPartitions() {
				usesFailedNode := slices.Contains(partition.Nodes, dead.name) || slices.Contains(partition.Nodes, unreachable.name)
				if usesFailedNode || partition.State != client.PartitionHealthy {
					return fmt.Errorf("partition = %+v", partition)
				}
			}
			return nil
		})
		unreachable.stop()
		unreachable.config.AdvertiseAddress = ""
	})
}

func TestGatewayWithAWrongClockIsNotReady(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, gatewayCount: 3}, func(c *cluster) {
		c.load.StopLoad() // The gateway refuses every signature.
		gateways := c.shuffleMachines(wire.RoleGateway)
		gateways[0].clock.SetWallOffset(-20 * time.Minute)
		c.waitUntil("only that gateway is not ready", func() error {
			if c.checkReady(gateways[:1]) == nil {
				return errors.New("it is ready")
			}
			return c.checkReady(gateways[1:])
		})
	})
}

func TestIsolatedGatewayDoesNotDenyANewAccessKey(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.isolate(c.listMachines(wire.RoleGateway)[0])
		request := client.CreateAccessKeyRequest{Permissions: []string{"read"}}
		key := testutil.RequireValue(c.newAdminClient(c.target.Gateways[1].URL).CreateAccessKey(c.t.Context(), request))
		_, err := c.newS3Client(0).GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: new("halina"), Key: new("note")}, func(options *s3.Options) {
			options.Credentials, options.Retryer = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, ""), aws.NopRetryer{}
		})
		if code := harness.GetErrorCode(err); code != "ServiceUnavailable" {
			c.t.Errorf("error = %v, expected ServiceUnavailable", err)
		}
	})
}
