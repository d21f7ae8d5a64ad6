package cluster

import (
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestBinaryWithoutWipingHoldsKeysOnlyIfAllowed(t *testing.T) {
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "shredstore")
	build := exec.Command("go", "build", "-o", executable, "github.com/harbornote/shredstore/cmd/shredstore")
	build.Env = append(build.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=noruntimesecret")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build without runtimesecret: %v\n%s", err, output)
	}
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	for _, node := range []*harness.Node{cluster.GetNode("key-2"), cluster.GetNode("gateway-1"), cluster.GetNode("storage-1")} {
		node.Stop()
		node.Command[0] = executable
		if node.Role != wire.RoleStorage.String() {
			output, err := cluster.NewCommand(executable, node.Command[1:]...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "GOEXPERIMENT=runtimesecret") {
				t.Fatalf("%s ended with %v and %q, expected a refusal that names the fix", node.Name, err, output)
			}
			node.Command = append(node.Command, "--allow-unwiped-keys")
		}
		cluster.StartNodes(node)
	}
	expected := regexp.MustCompile(`Key wiping: +gateway-1: inactive.*key-2: inactive`)
	harness.WaitUntil(t, "status names the nodes without wiping", func() error {
		if output := cluster.RunCLI("status"); !expected.MatchString(output) {
			return errors.New(output)
		}
		return nil
	})

	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	dev := startDev(t, executable, filepath.Join(t.TempDir(), "cluster"))
	dev.runScript(`shredstore user create halina && shredstore status | grep "key-5: inactive"`)
	dev.stop()
}
