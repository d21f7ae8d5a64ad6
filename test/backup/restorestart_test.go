package backup

import (
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// The simulation covers cut links. Paused processes differ, because a paused leader can continue its term.
func TestRestoreSubmittedBesideAPausedMajorityUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	checkRestoreBesidePausedMajority(t, startDataset(t, "", 1))
}

func TestRestoreDuringAnUpgradeFromVersion4UndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1}), 1)
	for _, node := range d.ListNodes(wire.RoleKey) {
		node.Stop()
		node.UseCurrentRelease()
		d.StartNodes(node)
	}
	harness.WaitUntil(t, "every node serves", d.CheckRepaired)
	checkRestoreBesidePausedMajority(t, d)
}

func checkRestoreBesidePausedMajority(t *testing.T, d *dataset) {
	userID := d.userIDs[0]
	d.putObject(userID, "rewritten", noteBytes)
	d.putObject(userID, "reverted", noteBytes)
	backup := d.createBackup()
	d.putObject(userID, "reverted", noteBytes)

	majority := d.ListNodes(wire.RoleStorage)[1:]
	harness.ApplyToNodes(majority, (*harness.Node).Pause)
	accepted, results := make(chan struct{}), make(chan error, 1)
	reportAcceptance := sync.OnceFunc(func() { close(accepted) })
	go func() {
		defer reportAcceptance()
		request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, User: userID, Overwrite: true}
		_, err := d.Client.RunBackupJob(t.Context(), request, func(client.BackupJob) { reportAcceptance() })
		results <- err
	}()
	select {
	case <-accepted:
		t.Error("the submission ended while the partition had no majority, expected it to wait")
	case <-time.After(8 * time.Second):
	}
	harness.ApplyToNodes(majority, (*harness.Node).Resume)
	<-accepted
	d.putObject(userID, "rewritten", noteBytes)
	harness.RequireNoError(t, <-results)
	reverted := objectPath{userID, "reverted"}
	d.expected[reverted] = backup.contents[reverted]
	d.checkObjects()
}
