package backup

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// recoveryDrill is a cluster that has suffered the loss of one runbook in docs/operations/disaster-recovery.md.
type recoveryDrill struct {
	*dataset
	backup savedBackup
	// nodes are those for which a command that names a node runs.
	nodes []*harness.Node
	// afterCommand, unless nil, runs once after the first command.
	afterCommand func()
	// backupDirectory replaces the placeholder DIRECTORY.
	backupDirectory string
	// moment replaces the placeholder TIME.
	moment time.Time
}

// losses causes the loss of each runbook, prepares as the runbook says, and sets the objects that are
// expected after the runbook's commands.
var losses = map[string]func(*recoveryDrill){
	"Deleted objects of one user": func(d *recoveryDrill) {
		d.deleteAllExpecting(func(path objectPath) bool { return path.userID == d.userIDs[1] })
	},
	"One deleted album": func(d *recoveryDrill) {
		d.deleteAllExpecting(func(path objectPath) bool { return path == objectPath{d.userIDs[1], "photo"} })
	},
	"Deleted objects of many users": func(d *recoveryDrill) {
		d.deleteAllExpecting(func(path objectPath) bool { return slices.Contains(d.userIDs[:4], path.userID) })
	},
	"Overwritten objects": func(d *recoveryDrill) {
		d.putPhotos(d.userIDs[1:2])
		d.expectRestored(d.backup.contents)
	},
	"Objects that a faulty release has changed": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.moment = d.waitForRestorePoint()
		saved := maps.Clone(d.expected)
		d.putPhotos(d.userIDs)
		d.putObject(d.userIDs[1], "new", noteBytes)
		d.deleteObject(objectPath{d.userIDs[0], "note-0"})
		d.expected = saved
	},
	"One storage node": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.replaceStorageNodes(1)
	},
	"All three disks of a volume": func(d *recoveryDrill) {
		d.deleteObject(objectPath{d.userIDs[1], "photo"})
		d.wipeBlobDisks()
	},
	"Two replicas of a partition": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.backup = d.createBackup()
		d.wipeStorageNodes(2)
	},
	"All replicas of a partition, but no volume": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.waitForRestorePoint()
		d.wipeStorageNodes(3)
	},
	"Every storage node": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.waitForRestorePoint()
		d.replaceStorageNodes(3)
	},
	"Partitions that are being restored from the wrong backup": func(d *recoveryDrill) {
		d.putObject(d.userIDs[1], "video", 64<<20)
		wrong := d.createBackup()
		d.changeObjects(d.userIDs[1:])
		d.backup = d.createBackup()
		d.wipeNodes(wire.RoleStorage)
		d.StartNodes(d.ListNodes(wire.RoleStorage)...)
		d.startSlowRestore(wrong)
		d.afterCommand = func() { d.limitRate(1 << 30) }
	},
	"Writes on disks that returned after a restore": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		nodes := d.ListNodes(wire.RoleStorage)
		remount := d.unmountDataDirectories(nodes...)
		d.restoreLostPartitions(d.backup)
		d.remountInTurn(remount, nodes...)
	},
	"A minority of key nodes": func(d *recoveryDrill) {
		d.nodes = d.nodes[:1]
		harness.KillNodes(d.nodes)
		harness.RequireNoError(d.t, errors.Join(os.RemoveAll(d.nodes[0].DataDirectory), os.RemoveAll(d.nodes[0].SealDirectory)))
		d.StartNodes(d.nodes...)
	},
	"The data directories of a majority of key nodes": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.wipeNodes(wire.RoleKey)
		d.afterCommand = func() { d.StartNodes(d.nodes...) }
	},
	"Every disk, except the seal stores and the repository": func(d *recoveryDrill) {
		d.changeObjects(d.userIDs[1:])
		d.waitForRestorePoint()
		d.wipeNodes(wire.AllRoles)
		d.afterCommand = func() {
			d.GetNode("gateway-1").Start() // It is not ready until partitions exist.
			d.StartNodes(d.ListNodes(wire.RoleKey | wire.RoleStorage)...)
		}
	},
	"A backup directory that was set with `policy`": func(d *recoveryDrill) {
		d.backupDirectory = d.t.TempDir()
		d.RunCLI("policy", "--backup-repository", d.backupDirectory, "--yes")
		d.RunCLI("backup", "create")
		harness.RequireNoError(d.t, errors.Join(os.Rename(d.backupDirectory, d.backupDirectory+".lost"), os.Mkdir(d.backupDirectory, 0o700)))
	},
	"The repository": func(d *recoveryDrill) {
		d.nodes = d.nodes[:1]
		harness.RequireNoError(d.t, errors.Join(os.Rename(d.BackupRepository, d.BackupRepository+".lost"), os.MkdirAll(d.BackupRepository, 0o700)))
	},
}

// waitForRestorePoint enables the continuous backup, and returns a time by which a restore point has every write so far.
func (d *dataset) waitForRestorePoint() time.Time {
	d.WaitForRestorePoint()
	return time.Now()
}

// deleteAllExpecting deletes every object, and expects those to return that isRestored selects.
func (d *recoveryDrill) deleteAllExpecting(isRestored func(objectPath) bool) {
	d.deleteAllObjects()
	d.expectRestored(d.backup.contents)
	maps.DeleteFunc(d.expected, func(path objectPath, _ []byte) bool { return !isRestored(path) })
}

func (d *recoveryDrill) replaceStorageNodes(nodeCount int) {
	d.nodes = d.ListNodes(wire.RoleStorage)[:nodeCount]
	harness.KillNodes(d.nodes)
	for range nodeCount {
		d.StartNodes(d.AddNode(wire.RoleStorage))
	}
}

// wipeNodes kills the nodes of roles, and deletes their data and blob directories.
func (d *dataset) wipeNodes(roles wire.Role) {
	harness.KillNodes(d.ListNodes(roles))
	for _, node := range d.ListNodes(roles) {
		for _, directory := range append([]string{node.DataDirectory}, node.BlobDirectories...) {
			harness.RequireNoError(d.t, os.RemoveAll(directory))
		}
	}
}

// runCommand replaces the placeholders of command, and answers its question with --yes.
func (d *recoveryDrill) runCommand(command string) {
	listPath := filepath.Join(d.Directory, "users.txt")
	harness.RequireNoError(d.t, os.WriteFile(listPath, []byte(strings.Join(d.userIDs[:4], "\n")), 0o600))
	nodes := d.nodes
	if !strings.Contains(command, "NODE") && !strings.Contains(command, "TOKEN_FILE") {
		nodes = nodes[:1]
	}
	for _, node := range nodes {
		values := map[string][]string{
			"BACKUP": {d.backup.ID}, "USER": {d.userIDs[1]}, "PREFIX": {"pho"}, "FILE": {listPath}, "NODE": {node.Name},
			"TOKEN_FILE": {node.GetFlag("--token-file")}, "DATA_DIR": {node.DataDirectory}, "DIRECTORY": {d.backupDirectory},
			"TIME": {d.moment.Format(time.RFC3339Nano)}, "SEAL_STORE_FLAGS": {"--seal-store", "file", "--seal-dir", node.SealDirectory},
		}
		var arguments []string
		for word := range strings.FieldsSeq(command) {
			if value, isPlaceholder := values[word]; isPlaceholder {
				arguments = append(arguments, value...)
			} else {
				arguments = append(arguments, word)
			}
		}
		if strings.Contains(d.RunCLI(append(slices.Clip(arguments), "--help")...), "--yes") {
			arguments = append(arguments, "--yes")
		}
		d.RunCLI(arguments...)
	}
}

// readRunbookCommands returns the arguments of the inline shredstore commands of each numbered runbook, by its title.
// It omits a runbook without such a command, which only combines other procedures.
func readRunbookCommands(t *testing.T) map[string][]string {
	page, err := os.ReadFile("../../docs/operations/disaster-recovery.md")
	harness.RequireNoError(t, err)
	titlePattern, commandPattern := regexp.MustCompile(`^## \d+\. (.*)`), regexp.MustCompile("`shredstore ([^`]+)`")
	commandsByTitle := map[string][]string{}
	for section := range strings.SplitSeq(string(page), "\n#") {
		if title := titlePattern.FindStringSubmatch(section); title != nil {
			for _, match := range commandPattern.FindAllStringSubmatch(section, -1) {
				commandsByTitle[title[1]] = append(commandsByTitle[title[1]], match[1])
			}
		}
	}
	return commandsByTitle
}

func TestEachRunbookRecoversItsLoss(t *testing.T) {
	t.Parallel()
	runbooks := readRunbookCommands(t)
	if actual, expected := slices.Sorted(maps.Keys(runbooks)), slices.Sorted(maps.Keys(losses)); !slices.Equal(actual, expected) {
		t.Fatalf("the runbooks with commands are %q, expected %q", actual, expected)
	}
	for _, lost := range slices.Sorted(maps.Keys(runbooks)) {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			d := startRecoveryDrill(t)
			losses[lost](d)
			for index, command := range runbooks[lost] {
				if d.runCommand(command); index == 0 && d.afterCommand != nil {
					d.afterCommand()
				}
			}
			d.waitForPartitionStates(client.PartitionHealthy)
			d.restartGateway()
			d.checkObjects()
			d.RunCLI("backup", "verify", "--decrypt")
		})
	}
}

// startRecoveryDrill returns a cluster with a backup, one of whose users has been erased since.
func startRecoveryDrill(t *testing.T) *recoveryDrill {
	d := newDataset(t, startWithBlobDisks(t, ""), 7)
	d.putPhotos(d.userIDs)
	drill := &recoveryDrill{dataset: d, backup: d.createBackup(), nodes: d.ListNodes(wire.RoleKey)}
	d.eraseUsers(d.userIDs[0])
	d.userIDs = d.userIDs[1:]
	return drill
}
