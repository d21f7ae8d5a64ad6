package keyservice

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestTreeOfTheLastReleaseDeepensOnceEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	cluster := harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1})
	createUsersWithNotes(t, cluster, "live", "erased-before", "erased-after")
	// The audit needs the first wrappings, which the nodes' own files may lose.
	keyNodes, copyDirectory := cluster.ListNodes(wire.RoleKey), filepath.Join(t.TempDir(), "copy")
	copied := cluster.FindKeyLeader()
	copied.Stop()
	harness.CopyDirectory(t, copied.DataDirectory, copyDirectory)
	cluster.StartNodes(copied)
	cluster.EraseUsers("erased-before")
	upgradeNodes := func(nodes []*harness.Node) {
		for _, node := range nodes {
			node.Stop()
			if node.UseCurrentRelease(); node.Role == wire.RoleKey.String() {
				node.Command = append(node.Command, "--expected-users", "400000000")
			}
			cluster.StartNodes(node)
		}
	}
	upgradeNodes(append(cluster.ListNodes(wire.RoleGateway|wire.RoleStorage), keyNodes[1:]...))
	keyNodes[0].Stop() // Another node leads from here on.
	cluster.FindKeyLeader()
	cluster.StartNodes(keyNodes[0])
	time.Sleep(time.Second)
	initialDepth := float64(keytree.DefaultShape.Depth)
	if status := testutil.RequireValue(cluster.GetKeyStatus()); status.TreeDepth != initialDepth {
		t.Fatalf("depth = %g under leader %s beside a node of the last release, expected %g", status.TreeDepth, status.Leader, initialDepth)
	}

	upgradeNodes(keyNodes[:1])
	harness.WaitUntil(t, "the tree has one more level", func() error {
		status, err := cluster.GetKeyStatus()
		if err == nil && status.TreeDepth != initialDepth+1 {
			return fmt.Errorf("depth = %g", status.TreeDepth)
		}
		return err
	})
	cluster.EraseUsers("erased-after")
	requireUsers(t, cluster, "live", "erased-before", "erased-after")
	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	for userID, expected := range map[string]string{"live": "recovered", "erased-before": "erased", "erased-after": "erased"} {
		result := cluster.TryCLI("audit", "--json", "--user", userID, cluster.Directory, cluster.SealDirectory, copyDirectory)
		if !strings.Contains(result.Stdout, fmt.Sprintf(`"verdict": %q`, expected)) {
			t.Errorf("audit of %s = %+v, expected the verdict %q", userID, result, expected)
		}
	}
}
