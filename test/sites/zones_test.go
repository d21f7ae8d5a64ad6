package sites

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func countLeadersByZone(t testing.TB, cluster *harness.Cluster) (leaderCounts map[string]int, partitionCount int, err error) {
	status, err := cluster.Client.GetStatus(t.Context())
	leaderCounts = map[string]int{}
	for _, node := range status.Nodes {
		leaderCounts[node.Zone] += node.LeaderCount
	}
	return leaderCounts, status.Partitions.Total, err
}

func waitForLeadersInZone(t testing.TB, cluster *harness.Cluster, zone string) {
	t.Helper()
	harness.WaitUntil(t, "all leaders are in "+zone, func() error {
		leaderCounts, partitionCount, err := countLeadersByZone(t, cluster)
		if keyLeader := cluster.FindKeyLeader(); err == nil && (keyLeader.GetZone() != zone || leaderCounts[zone] != partitionCount) {
			err = fmt.Errorf("the key leader is %s, and the leaders of %d partitions are in %v", keyLeader.Name, partitionCount, leaderCounts)
		}
		return err
	})
}

func TestLeadersFollowPreferredZone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1, PartitionCount: 6})
	if result := cluster.TryCLI("policy", "--preferred-zone", "zone-9"); result.ExitCode == 0 || !strings.Contains(result.Stderr, `"zone-3"`) {
		t.Errorf("unknown zone: result = %+v, expected a refusal that lists the zones", result)
	}
	if err := cluster.Client.Call(t.Context(), client.Request{Method: "POST", Path: "preferred-zone", Body: struct{}{}}, new(client.Policy)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("request without a zone: error = %v, expected %v", err, client.ErrInvalid)
	}
	zone := "zone-2" // The gateway is in zone-1.
	if cluster.FindKeyLeader().GetZone() == zone {
		zone = "zone-3"
	}
	zoneNodes := slices.DeleteFunc(cluster.ListNodes(wire.AllRoles), func(node *harness.Node) bool { return node.GetZone() != zone })
	s3Client, userIDs := cluster.NewS3Client(0), createUsers(cluster, 22)
	runWithLoad(t, []harness.S3Client{s3Client, s3Client}, userIDs[2:], func() {
		if output := cluster.RunCLI("policy", "--preferred-zone", zone); !strings.Contains(output, zone) {
			t.Errorf("the policy does not name %s:\n%s", zone, output)
		}
		waitForLeadersInZone(t, cluster, zone)

		harness.KillNodes(zoneNodes)
		for _, userID := range userIDs {
			harness.RequireNoError(t, writeAndCheck(t.Context(), s3Client, userID, "during-outage", noteBytes))
		}
		cluster.EraseUsers(userIDs[0])

		cluster.StartNodes(zoneNodes...)
		waitForLeadersInZone(t, cluster, zone)
		cluster.EraseUsers(userIDs[1])
	})
	for _, userID := range userIDs[:2] {
		if _, err := s3Client.Get(t.Context(), userID, "during-outage"); harness.GetErrorCode(err) != "UserErased" {
			t.Errorf("%s: error = %v, expected UserErased", userID, err)
		}
	}

	cluster.RunCLI("policy", "--preferred-zone", "")
	harness.WaitUntil(t, "other zones lead partitions again", func() error {
		leaderCounts, partitionCount, err := countLeadersByZone(t, cluster)
		if err == nil && leaderCounts[zone] == partitionCount {
			err = fmt.Errorf("leaders by zone = %v", leaderCounts)
		}
		return err
	})
}
