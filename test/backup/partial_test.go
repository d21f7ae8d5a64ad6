package backup

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestBackupCarriesOverPartitionsThatAreDown(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 6, GatewayCount: 1, PartitionCount: 32}), 32)
	d.putPhotos(d.userIDs)
	complete := d.createBackup()
	d.putPhotos(d.userIDs)
	stopped := d.ListNodes(wire.RoleStorage)[:2]
	harness.KillNodes(stopped)
	job, err := d.Client.RunBackupJob(t.Context(), client.BackupRequest{Operation: client.BackupCreate}, nil)
	if err == nil || job.Result.Partial == nil {
		t.Fatalf("job = %+v, expected a partial backup", job)
	}
	t.Log(err)
	d.StartNodes(stopped...)
	harness.WaitUntil(t, "the cluster is repaired", d.CheckRepaired)

	current := maps.Clone(d.expected)
	d.deleteAllObjects()
	if result := d.TryCLI("backup", "restore", job.ID, "--all", "--yes"); result.ExitCode != 0 || !strings.Contains(result.Stderr, "copies date from") {
		t.Fatalf("restore = %+v, expected success and the time of the older copies", result)
	}
	carriedCount := 0
	for path, expected := range current {
		body, err := d.s3.Get(t.Context(), path.userID, path.name)
		switch {
		case bytes.Equal(body, expected):
		case bytes.Equal(body, complete.contents[path]):
			carriedCount++
		default:
			t.Errorf("%v has %d bytes from neither backup: %v", path, len(body), err)
		}
	}
	if carriedCount == 0 || carriedCount == len(d.userIDs) {
		t.Errorf("%d of %d photos were carried over, expected some", carriedCount, len(d.userIDs))
	}
	d.createBackup()
}
