package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// runMigrationSync migrates the keys users/ID/NAME of sourceBucket, which is in the same cluster.
func (d *dataset) runMigrationSync(sourceBucket string) error {
	command := d.NewCommand(d.Executable, "migrate", "--sync", "--yes", "s3://"+sourceBucket+"/users?endpoint="+d.ListEndpoints()[0])
	command.Env = append(command.Env, "SHREDSTORE_SOURCE_ACCESS_KEY_ID="+d.AccessKey.ID, "SHREDSTORE_SOURCE_SECRET_ACCESS_KEY="+d.AccessKey.Secret)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func TestMigrationAfterARestoreSupersedesNoReturnedWrite(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	sourceBucket, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	runSync := func() error { return d.runMigrationSync(sourceBucket) }
	d.putObject(sourceBucket, "users/marek/note", noteBytes)
	harness.WaitUntil(t, "the note is migrated", runSync)
	d.putObject(sourceBucket, "users/marek/note", noteBytes)
	backup := d.createBackup()
	d.putObject("marek", "note", noteBytes)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	harness.WaitUntil(t, "the migration is refused", func() error {
		err := runSync()
		if err == nil {
			t.Fatal("migrate --sync succeeded while the lost replicas may return")
		} else if strings.Contains(err.Error(), "earlier replicas") {
			return nil
		}
		return err
	})
	d.remountInTurn(remount, nodes[:2]...)
	d.recoverAndDiscardReturned()
	d.putObject(sourceBucket, "users/olga/note", noteBytes)
	harness.WaitUntil(t, "another user is migrated", func() error {
		syncErr := runSync() // It always reports marek, whose migration has ended.
		if _, err := d.s3.Get(t.Context(), "olga", "note"); err != nil {
			return fmt.Errorf("%w; migrate: %w", err, syncErr)
		}
		return nil
	})
	d.checkObjects()
}
