package backup

import (
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreResumesAfterAFailoverWithoutTheRepository(t *testing.T) {
	t.Parallel()
	d := startAlbumDataset(t)
	saved, keyNodes := d.createBackup(), d.ListNodes(wire.RoleKey)
	d.wipeStorageNodes(3)
	d.startSlowRestore(saved)
	harness.KillNodes(keyNodes)
	d.StartNodes(keyNodes...)
	d.limitRate(1 << 30) // A new controller leader commits this, and resumes the job backup.TaskExpiry after its election.
	harness.RequireNoError(t, os.Rename(d.BackupRepository, d.BackupRepository+".unmounted"))
	time.Sleep(backup.TaskExpiry + 3*time.Second)
	harness.RequireNoError(t, os.Rename(d.BackupRepository+".unmounted", d.BackupRepository))
	d.waitForPartitionStates(client.PartitionHealthy)
	d.checkObjects()
}
