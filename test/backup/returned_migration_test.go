package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// runMigrationSync migrates the keys users/ID/NAME of sourceBucket, which is in the same cluster.
func (d *dataset) runMigrationSync(sourceBucket string, flags ...string) error {
	command := d.NewCommand(d.Executable, append([]string{"migrate", "--sync", "--yes", "s3://" + sourceBucket + "/users?endpoint=" + d.ListEndpoints()[0]}, flags...)...)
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
	d.checkSyncChangesNoObject(sourceBucket)
}

// checkSyncChangesNoObject migrates a further user, which shows that the gateway accepts migrations again.
func (d *dataset) checkSyncChangesNoObject(sourceBucket string) {
	d.putObject(sourceBucket, "users/olga/note", noteBytes)
	harness.WaitUntil(d.t, "another user is migrated", func() error {
		syncErr := d.runMigrationSync(sourceBucket) // It always reports the users whose migration has ended.
		if _, err := d.s3.Get(d.t.Context(), "olga", "note"); err != nil {
			return fmt.Errorf("%w; migrate: %w", err, syncErr)
		}
		return nil
	})
	d.checkObjects()
}

func TestMigrationProgressConflictsWithNoReturnedSettings(t *testing.T) {
	t.Parallel()
	const endedAfterRestore, endedBeforeLoss, endedOnBothSides, notEnded = "marek", "halina", "piotr", "zofia"
	d := startReturningDataset(t, 1)
	sourceBucket, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	runSync := func() error { return d.runMigrationSync(sourceBucket) }
	for _, userID := range []string{endedAfterRestore, endedBeforeLoss, endedOnBothSides, notEnded} {
		d.putObject(sourceBucket, "users/"+userID+"/note", noteBytes)
	}
	harness.WaitUntil(t, "the notes are migrated", runSync)
	backup := d.createBackup()
	harness.WaitUntil(t, "another run visits the users", runSync)
	d.enableVersioning(endedAfterRestore)
	d.putObject(endedBeforeLoss, "note", noteBytes)
	d.putObject(endedOnBothSides, "note", noteBytes)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	d.putObject(endedAfterRestore, "photo", noteBytes)
	d.enableVersioning(endedBeforeLoss)
	d.putObject(endedOnBothSides, "photo", noteBytes)
	d.enableVersioning(notEnded)
	d.remountInTurn(remount, nodes[:2]...)
	d.recoverAndDiscardReturned()
	for _, userID := range []string{endedAfterRestore, endedBeforeLoss, notEnded} {
		harness.WaitUntil(t, "the versioning of "+userID+" is read", func() error {
			versioning, err := d.s3.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: &userID})
			if err == nil && versioning.Status != types.BucketVersioningStatusEnabled {
				t.Errorf("versioning of %s = %q, expected Enabled", userID, versioning.Status)
			}
			return err
		})
	}
	d.checkSyncChangesNoObject(sourceBucket)
}

func TestReturnedMigrationContinuesOnlyForUsersAssumedUnused(t *testing.T) {
	t.Parallel()
	const writtenID, unwrittenID = "marek", "zofia"
	d := startReturningDataset(t, 1)
	sourceBucket, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	for _, userID := range []string{writtenID, unwrittenID} {
		d.putObject(sourceBucket, "users/"+userID+"/note", noteBytes)
	}
	backup := d.createBackup()
	harness.WaitUntil(t, "the notes are migrated", func() error { return d.runMigrationSync(sourceBucket) })
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.putObject(writtenID, "note", noteBytes)
	d.putObject(writtenID, "photo", noteBytes)
	d.remountInTurn(remount, nodes[:2]...)
	d.recoverAndDiscardReturned()

	d.putObject(sourceBucket, "users/"+unwrittenID+"/added", noteBytes)
	d.checkSyncChangesNoObject(sourceBucket)
	if _, err := d.s3.Get(t.Context(), unwrittenID, "added"); harness.GetErrorCode(err) != "NoSuchKey" {
		t.Fatalf("error = %v before --assume-unused, expected NoSuchKey", err)
	}
	listPath := filepath.Join(t.TempDir(), "users.txt")
	harness.RequireNoError(t, os.WriteFile(listPath, []byte(unwrittenID+"\n"), 0o600))
	for index, flags := range [][]string{{"--assume-unused"}, nil} {
		d.putObject(sourceBucket, fmt.Sprint("users/", unwrittenID, "/", index), noteBytes)
		harness.WaitUntil(t, "the migration of the unwritten user continues", func() error {
			return d.runMigrationSync(sourceBucket, append(flags, "--file", listPath)...)
		})
		_, err := d.s3.Get(t.Context(), unwrittenID, fmt.Sprint(index))
		harness.RequireNoError(t, err)
	}
	d.checkObjects()
}
