package keyservice

import (
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const unmountedSuffix = ".unmounted"

func unmountDirectories(t *testing.T, directories ...string) (remount func()) {
	for _, directory := range directories {
		harness.RequireNoError(t, os.Rename(directory, directory+unmountedSuffix))
	}
	return func() {
		for _, directory := range directories {
			harness.RequireNoError(t, os.RemoveAll(directory))
			harness.RequireNoError(t, os.Rename(directory+unmountedSuffix, directory))
		}
	}
}

func waitForShareCount(cluster *harness.Cluster, expectedShareCount, expectedWaitingCount int) {
	cluster.WaitForKeyStatus("the leader counts the expected shares and waiting nodes", func(status keyapi.Status) bool {
		holders := slices.DeleteFunc(slices.Clone(status.Members), func(member keyapi.MemberStatus) bool { return !member.HasShare })
		return len(holders) == expectedShareCount && len(status.WaitingNodes) == expectedWaitingCount
	})
}

func requireStatusText(t *testing.T, cluster *harness.Cluster, expectedTexts ...string) {
	t.Helper()
	output := cluster.RunCLI("status")
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Fatalf("status lacks %q:\n%s", expected, output)
		}
	}
}

func requireUnsafeToStop(t *testing.T, cluster *harness.Cluster, node *harness.Node) {
	t.Helper()
	if result := cluster.TryCLI("node", "safe-to-stop", node.Name); result.ExitCode != 1 || !strings.Contains(result.Stdout, "2 root shares") {
		t.Fatalf("safe-to-stop %s = %+v, expected a refusal with 2 root shares", node.Name, result)
	}
}

func restartKeyNodes(cluster *harness.Cluster, whileStopped ...func()) {
	harness.KillNodes(cluster.ListNodes(wire.RoleKey))
	for _, action := range whileStopped {
		action()
	}
	cluster.StartNodes(cluster.ListNodes(wire.RoleKey)...)
}

func TestRollingRestartWithoutSealStoresReplacesNobody(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	var remounts []func()
	for index, node := range keyNodes[:3] {
		if index == 2 {
			requireStatusText(t, cluster, "3 of 5 available", "shredstore node confirm key-2")
			requireUnsafeToStop(t, cluster, node)
			cluster.EraseUsers("halina")
		}
		node.Stop()
		remounts = append(remounts, unmountDirectories(t, node.SealDirectory))
		node.Start()
		if waitForLogText(t, node, "check its mount"); index < 2 {
			waitForShareCount(cluster, 4-index, index+1)
		}
	}
	restartKeyNodes(cluster, remounts...)
	requireUsers(t, cluster, "marek", "halina")
	cluster.WaitForKeyStatus("no member was replaced", func(status keyapi.Status) bool { return len(status.AbandonedStores) == 0 })
}

func TestNodesThatLostBothDisksStayUnconfirmed(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	for _, node := range keyNodes[:2] {
		node.Kill()
		unmountDirectories(t, node.DataDirectory, node.SealDirectory)
		cluster.StartNodes(node)
	}
	waitForShareCount(cluster, 3, 0)
	requireStatusText(t, cluster, "key-1 was replaced automatically", "node confirm --destroyed key-2")
	requireUnsafeToStop(t, cluster, keyNodes[2])

	keyNodes[2].Kill()
	unmountDirectories(t, keyNodes[2].DataDirectory, keyNodes[2].SealDirectory)
	keyNodes[2].Start()
	waitForShareCount(cluster, 2, 1)
	for _, node := range slices.Backward(keyNodes[:3]) {
		cluster.RunCLI("node", "confirm", node.Name)
		cluster.RunCLI("node", "confirm", node.Name, "--destroyed")
	}
	harness.WaitUntil(t, "the cluster is repaired", cluster.CheckRepaired)
	if output := cluster.RunCLI("status"); strings.Contains(output, "node confirm") {
		t.Fatalf("status still asks for a confirmation:\n%s", output)
	}
	harness.KillNodes(keyNodes)
	cluster.StartNodes(keyNodes[:3]...)
	cluster.EraseUsers("halina")
	requireUsers(t, cluster, "marek", "halina")
}

func TestSealStoresDisappearUnderRunningNodes(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	for _, node := range keyNodes {
		node.DamageSealStore(func() { harness.RequireNoError(t, os.RemoveAll(node.SealDirectory)) })
	}
	restartKeyNodes(cluster)

	// A moved store is not copied, until an administrator says so.
	for _, node := range keyNodes[:2] {
		unmountDirectories(t, node.SealDirectory)
	}
	waitForShareCount(cluster, 3, 0)
	requireStatusText(t, cluster, "a restart may lose its keys")
	requireUnsafeToStop(t, cluster, keyNodes[2])
	for _, node := range keyNodes[:2] {
		if _, err := os.Stat(node.GetSealFile()); err == nil {
			t.Fatalf("%s copied its seal store", node.Name)
		}
		cluster.RunCLI("node", "confirm", node.Name)
	}
	harness.KillNodes(keyNodes)
	cluster.StartNodes(keyNodes[:3]...)
	cluster.EraseUsers("halina")
	requireUsers(t, cluster, "marek", "halina")
}

// makeImmutable makes writes to the file at path fail, also through open descriptors.
func makeImmutable(t *testing.T, path string) (undo func()) {
	const immutableFlag = 0x10 // FS_IMMUTABLE_FL
	file := testutil.RequireValue(os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0))
	flags, err := unix.IoctlGetInt(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, flags|immutableFlag)
	}
	if err != nil {
		t.Skipf("set the immutable flag of %s: %v", path, err)
	}
	undo = func() {
		harness.RequireNoError(t, unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, flags))
	}
	t.Cleanup(undo)
	if _, err := file.Write([]byte{0}); err == nil {
		t.Skipf("the file system of %s accepts writes to an immutable file", path)
	}
	return undo
}

func TestFormerSealMediumBlocksReceiptsUntilItIsDestroyed(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	moved := cluster.ListNodes(wire.RoleKey)[:3]
	var remount, makeWritable func()
	for _, node := range moved {
		makeWritable = makeImmutable(t, node.GetSealFile())
		remount = unmountDirectories(t, node.SealDirectory)
	}
	waitForShareCount(cluster, 2, 0)
	for _, node := range moved {
		if result := cluster.TryCLI("node", "confirm", node.Name); result.ExitCode != 1 || !strings.Contains(result.Stderr, "still holds keys") {
			t.Fatalf("node confirm %s = %+v, expected a failure that names the former medium", node.Name, result)
		}
	}
	// The first node loses its data directory, and the last restarts on its former medium.
	restartKeyNodes(cluster, func() { harness.RequireNoError(t, os.RemoveAll(moved[0].DataDirectory)) }, makeWritable, remount)
	cluster.RunCLI("erase", "--yes", "halina")
	cluster.WaitForKeyStatus("the receipt waits for the three former media", func(status keyapi.Status) bool {
		if status.ReceiptCount > 0 {
			t.Fatal("a receipt was issued, although three former media hold seal keys")
		}
		return status.OldestPendingSeconds > 3 && len(status.AbandonedStores) == len(moved)
	})
	requireStatusText(t, cluster, "node confirm --destroyed "+moved[0].Name)
	for _, node := range moved {
		cluster.RunCLI("node", "confirm", "--destroyed", node.Name)
	}
	restartKeyNodes(cluster)
	cluster.WaitForReceipts("halina")
	waitForShareCount(cluster, 5, 0)
	cluster.WaitForKeyStatus("no store is abandoned", func(status keyapi.Status) bool { return len(status.AbandonedStores) == 0 })
}

func TestFormerSealMediumIsRecognizedWithoutTheDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	moved := cluster.ListNodes(wire.RoleKey)[:3]
	var returnToFormerMedia []func()
	for _, node := range moved {
		returnToFormerMedia = append(returnToFormerMedia, makeImmutable(t, node.GetSealFile()), unmountDirectories(t, node.SealDirectory))
	}
	waitForShareCount(cluster, 2, 0)
	for _, node := range moved {
		if result := cluster.TryCLI("node", "confirm", node.Name); !strings.Contains(result.Stderr, "still holds keys") {
			t.Fatalf("node confirm %s = %+v, expected a failure that names the former medium", node.Name, result)
		}
	}
	removeDataDirectory := func() { harness.RequireNoError(t, os.RemoveAll(moved[0].DataDirectory)) }
	restartKeyNodes(cluster, append(returnToFormerMedia, removeDataDirectory)...)
	waitForShareCount(cluster, 5, 0)
	cluster.RunCLI("erase", "--yes", "halina")
	cluster.WaitForKeyStatus("the receipt waits for the three copies", func(status keyapi.Status) bool {
		if status.ReceiptCount > 0 {
			t.Fatal("a receipt was issued, although three unmounted copies hold seal keys")
		}
		return status.OldestPendingSeconds > 3 && len(status.AbandonedStores) == len(moved)
	})
	cluster.RunCLI("node", "confirm", "--destroyed", moved[0].Name)
	cluster.WaitForReceipts("halina")
}

func TestEmptyMountsEverywhereCreateNoSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	harness.KillNodes(keyNodes)
	remounts := []func(){unmountDirectories(t, cluster.BackupRepository)}
	for _, node := range keyNodes {
		remounts = append(remounts, unmountDirectories(t, node.DataDirectory, node.SealDirectory))
		node.Start()
	}
	for _, node := range keyNodes {
		waitForLogText(t, node, "shows that this cluster has run")
	}
	restartKeyNodes(cluster, remounts...)
	requireUsers(t, cluster, "marek")
}

func TestSealDirectoryOnTmpfsIsRefused(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("/dev/shm", "seal")
	if err != nil {
		testutil.SkipOutsideCI(t, "no tmpfs: %v", err)
	}
	defer os.RemoveAll(directory)
	cluster := harness.New(t, harness.Options{})
	arguments := slices.DeleteFunc(slices.Clone(cluster.GetNode("key-1").Command[1:]), func(argument string) bool {
		return argument == "--allow-volatile-seal-dir"
	})
	result := cluster.TryCLI(append(arguments, "--seal-dir", directory+"/key-1")...)
	if entries, _ := os.ReadDir(directory); result.ExitCode == 0 || !strings.Contains(result.Stderr, "tmpfs") || len(entries) > 0 {
		t.Fatalf("serve = %+v and created %v, expected a refusal", result, entries)
	}
}
