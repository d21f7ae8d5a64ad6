package backup

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/test/harness"
)

// interruptibleDataset has its repository behind a proxy, which can prevent a job from finishing.
type interruptibleDataset struct {
	*dataset
	proxy *s3Proxy
	files repository.Repository
}

func startInterruptibleDataset(t *testing.T, userCount int) *interruptibleDataset {
	proxy := startS3Proxy(t)
	files, err := repository.Open(proxy.location)
	harness.RequireNoError(t, err)
	return &interruptibleDataset{dataset: startDataset(t, proxy.location, userCount), proxy: proxy, files: files}
}

func (d *interruptibleDataset) listRepositoryFiles(prefix string) []repository.File {
	files, err := d.files.List(d.t.Context(), prefix)
	harness.RequireNoError(d.t, err)
	return files
}

// startSlowDataset returns a cluster whose jobs take several seconds.
func startSlowDataset(t *testing.T) *interruptibleDataset {
	d := startInterruptibleDataset(t, 32)
	d.putPhotos(d.userIDs)
	return d
}

func (d *dataset) limitRate(bytesPerSecond int) {
	d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(bytesPerSecond))
}

// runAndInterrupt runs a job, and calls interrupt once when the phase is partly done.
func (d *interruptibleDataset) runAndInterrupt(request client.BackupRequest, phase string, interrupt func(client.BackupJob)) (client.BackupJob, error) {
	d.t.Helper()
	return d.runAndInterruptWhen(request, func(job client.BackupJob) bool {
		return job.Progress.Phase == phase && job.Progress.Percent > 0 && job.Progress.TransferredBytes > photoBytes
	}, interrupt)
}

// runAndInterruptWhen runs a job, and calls interrupt the first time that isDue returns true.
// The transfer of one blob is blocked until interrupt returns, so the job cannot finish earlier,
// while the other partitions can. The rate limit makes interrupt overlap their transfers.
func (d *interruptibleDataset) runAndInterruptWhen(request client.BackupRequest, isDue func(client.BackupJob) bool, interrupt func(client.BackupJob),
) (client.BackupJob, error) {
	d.t.Helper()
	d.limitRate(1 << 20)
	unblockBlob := d.proxy.blockNextBlob()
	defer unblockBlob()
	isInterrupted := false
	job, err := d.Client.RunBackupJob(d.t.Context(), request, func(job client.BackupJob) {
		if !isInterrupted && isDue(job) {
			isInterrupted = true
			interrupt(job)
			unblockBlob()
		}
	})
	if !isInterrupted {
		d.t.Fatalf("job %+v ended with error %v before it had shown progress", job, err)
	}
	d.limitRate(1 << 30)
	return job, err
}

// hasExportedUsers reports whether job counts a partition with users as done. Storage IDs
// are random, so the first partition to be done may be empty.
func (d *interruptibleDataset) hasExportedUsers(job client.BackupJob) bool {
	emptyIndexCount := 0
	for _, file := range d.listRepositoryFiles("records/") {
		if !strings.HasSuffix(file.Name, ".json") {
			continue
		}
		index, err := d.files.Get(d.t.Context(), file.Name)
		if harness.RequireNoError(d.t, err); !strings.Contains(string(index), ".records") {
			emptyIndexCount++
		}
	}
	return job.Progress.Phase == "export" && job.Progress.DonePartitions > emptyIndexCount
}

func TestCanceledBackupIsContinuedByTheNext(t *testing.T) {
	t.Parallel()
	d := startSlowDataset(t)
	canceled, err := d.runAndInterruptWhen(client.BackupRequest{Operation: client.BackupCreate}, d.hasExportedUsers, func(running client.BackupJob) {
		var prune sync.WaitGroup
		prune.Go(func() { d.expectFailure("canceled", "prune") })
		harness.WaitUntil(t, "the prune waits", func() error {
			status, err := d.Client.GetStatus(t.Context())
			if len(status.Backup.Jobs) != 2 {
				return errors.Join(err, errors.New("the status lacks the prune"))
			}
			d.RunCLI("backup", "cancel", status.Backup.Jobs[1].ID)
			return nil
		})
		prune.Wait()
		if output := d.RunCLI("backup", "cancel"); !strings.Contains(output, running.ID+" has ended: canceled") {
			t.Errorf("cancel printed %q", output)
		}
	})
	if err == nil || canceled.Result.WrittenBytes == 0 || strings.Contains(d.RunCLI("backup", "list"), canceled.ID) {
		t.Fatalf("job = %+v, error = %v, expected a canceled job that has made progress", canceled, err)
	}
	d.runJob("prune") // It must spare what the next backup reuses.
	next := d.createBackup()
	if sumBytes := canceled.Result.WrittenBytes + next.Result.WrittenBytes; sumBytes > 33*photoBytes || len(next.Result.DamagedFiles) > 0 {
		t.Fatalf("the canceled job wrote %d bytes, and the next %+v", canceled.Result.WrittenBytes, next.Result)
	}
	d.deleteAllObjects()
	d.restoreAndCheck(next)
}

func TestCanceledRestoreWritesNothingAfterwards(t *testing.T) {
	t.Parallel()
	d := startSlowDataset(t)
	backup := d.createBackup()
	request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, All: true, Overwrite: true}
	// The partitions of an import share each node's rate, so all may finish in its last second.
	isPartlyImported := func(job client.BackupJob) bool {
		progress := job.Progress
		return progress.Phase == "import" && progress.TransferredBytes > photoBytes && (progress.Percent > 0 || progress.TransferredBytes > 16*photoBytes)
	}
	if _, err := d.runAndInterruptWhen(request, isPartlyImported, func(job client.BackupJob) { d.RunCLI("backup", "cancel", job.ID) }); err == nil {
		t.Fatal("the canceled restore succeeded")
	}
	for path := range backup.contents {
		d.putObject(path.userID, path.name, noteBytes)
	}
	d.runJob("verify", backup.ID)
	d.checkObjects()
}

func TestEveryJobResumesOnTheNextControllerLeader(t *testing.T) {
	t.Parallel()
	d := startSlowDataset(t)
	restartLeader := func(client.BackupJob) {
		status, err := d.Client.GetStatus(t.Context())
		harness.RequireNoError(t, err)
		leader := d.GetNode(status.ControllerLeader)
		leader.Kill()
		d.StartNodes(leader)
	}
	created, err := d.runAndInterrupt(client.BackupRequest{Operation: client.BackupCreate}, "export", restartLeader)
	if harness.RequireNoError(t, err); len(d.listRepositoryFiles("blobs/")) != len(d.userIDs) {
		t.Fatalf("the repository has %d blob files, expected one for each of %d photos", len(d.listRepositoryFiles("blobs/")), len(d.userIDs))
	}
	verified, err := d.runAndInterrupt(client.BackupRequest{Operation: client.BackupVerify, BackupID: created.ID}, "verify", restartLeader)
	if harness.RequireNoError(t, err); verified.Result.VerifiedBytes != created.Result.WrittenBytes {
		t.Fatalf("%d bytes were verified, expected %d", verified.Result.VerifiedBytes, created.Result.WrittenBytes)
	}
	saved := maps.Clone(d.expected)
	d.deleteAllObjects()
	_, err = d.runAndInterrupt(client.BackupRequest{Operation: client.BackupRestore, BackupID: created.ID, All: true}, "import", restartLeader)
	harness.RequireNoError(t, err)
	d.expectRestored(saved)
	d.checkObjects()
}
