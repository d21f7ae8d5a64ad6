package mounts

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// restartOnRepository restarts nodes so that they alone see source in place of the repository.
func (f *fixture) restartOnRepository(source string, nodes []*harness.Node) (repair func()) {
	prefix := []string{"unshare", "--mount", "sh", "-c", `mount --bind "$1" "$2" && shift 2 && exec "$@"`, "sh", source, f.BackupRepository}
	restart := func(edit func([]string) []string) {
		harness.KillNodes(nodes)
		for _, node := range nodes {
			node.Command = edit(node.Command)
		}
		f.StartNodes(nodes...)
	}
	restart(func(command []string) []string { return slices.Concat(prefix, command) })
	return func() { restart(func(command []string) []string { return command[len(prefix):] }) }
}

// The copy has the cluster's marker, so only its content can show that it is the wrong one.
func TestHostsWithAnOldCopyOfTheRepositoryDamageNoBackup(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		role      wire.Role
		nodeCount int
	}{{wire.RoleStorage, 1}, {wire.RoleStorage, nodeCount}, {wire.RoleKey, nodeCount}} {
		t.Run(fmt.Sprint(test.role, ",", test.nodeCount, "-nodes"), func(t *testing.T) {
			if test.nodeCount > 1 && !harness.IsLongRun() {
				t.Skip("SHREDSTORE_LONG_TESTS is not set")
			}
			t.Parallel()
			f := startFixture(t, true)
			f.addUsers("marek")
			f.RunCLI("backup", "create")
			backupRepository.copyDirectories(f, f.snapshotDirectory)
			f.addUsers("zofia")
			f.RunCLI("backup", "create")
			repair := f.restartOnRepository(backupRepository.getCopyPath(f.snapshotDirectory, 0), f.ListNodes(test.role)[:test.nodeCount])
			for index := range 12 { // Some are in a partition that the affected node leads.
				f.addUsers(fmt.Sprint("user-", index))
			}
			// Either may fail.
			f.TryCLI("backup", "create")
			f.TryCLI("backup", "prune", "--keep-last", "1", "--yes")
			repair()

			backups, err := f.Client.ListBackups(t.Context())
			harness.RequireNoError(t, err)
			status, err := f.Client.GetStatus(t.Context())
			harness.RequireNoError(t, err)
			if len(backups) == 0 || backups[len(backups)-1].ID != status.Backup.LastID {
				t.Fatalf("the repository holds %+v, expected the last backup %s", backups, status.Backup.LastID)
			}
			for _, backup := range backups {
				f.RunCLI("backup", "verify", backup.ID, "--decrypt")
			}
			f.RunCLI("backup", "create")
			f.RunCLI("backup", "verify", "--decrypt")
		})
	}
}
