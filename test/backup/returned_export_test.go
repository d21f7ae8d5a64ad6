package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

type exportedRecord struct {
	User, File string
	client.ReturnedRecord
	content []byte
}

// exportReturned returns the records of `partition returned export` by "USER KIND KEY".
func (d *dataset) exportReturned() map[string]exportedRecord {
	d.t.Helper()
	directory, records := filepath.Join(d.t.TempDir(), "export"), map[string]exportedRecord{}
	d.RunCLI("partition", "returned", "export", "--output", directory)
	index, err := os.ReadFile(filepath.Join(directory, "records.jsonl"))
	harness.RequireNoError(d.t, err)
	fileCount := 1
	for line := range bytes.Lines(index) {
		var record exportedRecord
		harness.RequireNoError(d.t, json.Unmarshal(line, &record))
		if record.File != "" {
			record.content, err = os.ReadFile(filepath.Join(directory, record.File))
			harness.RequireNoError(d.t, err)
			fileCount++
		}
		name := strings.TrimSpace(record.User + " " + string(record.Kind) + " " + record.Version.Key)
		if _, exists := records[name]; exists {
			d.t.Errorf("%q was exported twice", name)
		}
		records[name] = record
	}
	if entries, err := os.ReadDir(directory); len(entries) != fileCount {
		d.t.Errorf("the directory has %d files (error: %v), expected %d", len(entries), err, fileCount)
	}
	return records
}

func TestExportSavesOnlyTheReturnedObjectsThatHaveNoOrder(t *testing.T) {
	t.Parallel()
	const videoBytes = 9 << 20 // It takes three responses.
	d := startReturningDataset(t, 2)
	userID, erasedID, nodes := d.userIDs[0], d.userIDs[1], d.ListNodes(wire.RoleStorage)
	conflicts := []objectPath{{userID, "overwritten"}, {userID, "deleted"}, {erasedID, "overwritten"}}
	for _, path := range conflicts {
		d.putObject(path.userID, path.name, noteBytes)
	}
	backup := d.createBackup()
	d.putObject(userID, "overwritten", videoBytes)
	d.putObject(erasedID, "overwritten", noteBytes)
	d.deleteObject(conflicts[1])
	d.putObject(userID, "recoverable", noteBytes)
	nodes[2].Kill() // The next write then needs both replicas that return. One that lags would export older versions too.
	d.tagBucket(userID)
	video := d.expected[conflicts[0]]
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	for _, path := range conflicts {
		(&versionedObject{dataset: d, objectPath: path}).tagCurrentVersion()
		d.expected[path] = backup.contents[path]
	}
	d.enableVersioning(userID)
	d.remountInTurn(remount, nodes[:2]...)
	d.expectReturnedFailure("recovered 1 object; did not recover 4 objects", "recover")
	if records := d.exportReturned(); len(records) != 4 {
		t.Errorf("exported %d records before the erasure, expected 4", len(records))
	}
	d.eraseUsers(erasedID)

	records := d.exportReturned()
	if _, hasDeletion := records[userID+" deletion deleted"]; !hasDeletion || len(records) != 3 {
		t.Errorf("exported %d records, with the deletion: %v, expected 3", len(records), hasDeletion)
	}
	if content := records[userID+" version overwritten"].content; !bytes.Equal(content, video) {
		t.Errorf("the exported version has %d bytes, expected the %d of the returned one", len(content), len(video))
	}
	if settings := records[userID+" settings"].Settings; !bytes.Contains(settings, []byte("free")) {
		t.Errorf("settings = %s, expected the returned tag", settings)
	}
	d.expectReturnedFailure("cannot recover 3 objects", "discard")
	d.checkObjects()
}
