package cli

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
)

func TestStatusShowsTheFilesystemUsageBesideTheLiveChunks(t *testing.T) {
	disk := client.DiskStatus{UsedBytes: 1 << 30, FilesystemUsedBytes: 3 << 30}
	var output strings.Builder
	printNodes(&output, []client.NodeStatus{{Name: "storage-1", BlobDisks: []client.DiskStatus{disk, disk}}})
	if !strings.Contains(output.String(), "\t2.0 GiB\t6.0 GiB\t") {
		t.Errorf("output = %q, expected 2 GiB of chunks in 6 GiB of filesystems", &output)
	}
}

func TestStatusTellsAnUnknownRecoveryPointFromAMissingOne(t *testing.T) {
	for expected, continuous := range map[string]client.ContinuousBackupStatus{"not known until": {}, "none": {Error: "no backup exists"}} {
		var output strings.Builder
		printBackupStatus(&output, client.BackupStatus{Continuous: &continuous})
		if !strings.Contains(output.String(), "Recovery point:\t"+expected) {
			t.Errorf("output for %+v = %q, expected the recovery point %q", continuous, &output, expected)
		}
	}
}
