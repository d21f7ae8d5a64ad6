// Package deployment tests the files in deploy/systemd, and a cluster whose nodes
// run under different accounts.
package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// maxExposure is in tenths of the score that systemd-analyze prints.
	maxExposure   = 25
	sharedGroupID = 7420
	firstUserID   = 61000
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestUnitsAreHardened(t *testing.T) {
	directory := testutil.RequireValue(filepath.Abs("../../deploy/systemd"))
	for _, role := range []string{"key", "storage", "gateway"} {
		analysis := exec.Command("systemd-analyze", "security", "--offline=true", fmt.Sprint("--threshold=", maxExposure), "shredstore@"+role+".service")
		analysis.Env = append(os.Environ(), "SYSTEMD_UNIT_PATH="+directory+":", "LC_ALL=C")
		output, err := analysis.CombinedOutput()
		if err != nil || strings.Contains(string(output), directory) { // A warning names its file.
			t.Errorf("%s: %v\n%s", role, err, output)
		}
		if hasDevices := strings.Contains(string(output), "potentially has access to hardware devices"); hasDevices != (role == "key") {
			t.Errorf("%s: access to devices = %t, expected it only for key nodes", role, hasDevices)
		}
	}
}

func runCommand(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
}

// runAsUser makes the node run with userID, the shared group and the units' umask.
func runAsUser(t *testing.T, node *harness.Node, userID int) {
	id := strconv.Itoa(userID)
	for _, directory := range slices.DeleteFunc([]string{node.DataDirectory, node.SealDirectory}, func(path string) bool { return path == "" }) {
		runCommand(t, "install", "-d", "-m", "700", "-o", id, "-g", id, directory)
	}
	if node.SealDirectory != "" { // As under the unit, the token's directory is not writable.
		runCommand(t, "install", "-d", "-m", "700", "-o", id, node.DataDirectory+"-host")
		node.Command = append(node.Command, "--start-marker", node.DataDirectory+"-host/started")
	}
	node.Command = append([]string{
		"setpriv", "--reuid", id, "--regid", id, "--groups", strconv.Itoa(sharedGroupID), "--pdeathsig", "keep",
		"sh", "-c", `umask 077 && exec "$@"`, "sh",
	}, node.Command...)
}

func TestDirectoryRepositoryIsSharedThroughAGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		testutil.SkipOutsideCI(t, "only root can run nodes under other accounts")
	}
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 6})
	testRoot := filepath.Dir(filepath.Dir(cluster.Directory))
	runCommand(t, "mkdir", "-p", cluster.SealDirectory)
	runCommand(t, "chmod", "-R", "a+rX", testRoot, filepath.Dir(cluster.Executable))
	if exec.Command("setpriv", "--reuid", strconv.Itoa(firstUserID), "test", "-d", testRoot).Run() != nil {
		t.Skipf("other accounts cannot reach %s", testRoot)
	}
	runCommand(t, "install", "-d", "-m", "2770", "-g", strconv.Itoa(sharedGroupID), cluster.BackupRepository)
	for index, node := range cluster.ListNodes(wire.AllRoles) {
		runAsUser(t, node, firstUserID+index)
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	s3, photo := cluster.NewS3Client(0), make([]byte, 1<<20)
	users := []string{"halina", "marek", "zofia", "piotr"}
	cluster.CreateUsers(users...)
	for _, userID := range users {
		harness.RequireNoError(t, s3.Put(t.Context(), userID, "photo", photo))
	}
	cluster.RunCLI("backup", "create")

	// Another account continues the key archive, and prunes what the others wrote.
	cluster.FindKeyLeader().Stop()
	cluster.GetNode("storage-1").Stop()
	cluster.EraseUsers("halina")
	harness.RequireNoError(t, s3.Put(t.Context(), "marek", "photo", photo[1:]))
	cluster.RunCLI("backup", "create")
	cluster.RunCLI("backup", "prune", "--keep-last", "1", "--yes")
	cluster.RunCLI("backup", "verify", "--decrypt")
	if backups := testutil.RequireValue(cluster.Client.ListBackups(t.Context())); len(backups) != 1 {
		t.Errorf("backups = %+v, expected 1", backups)
	}
}
