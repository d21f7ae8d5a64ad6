package manifests

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

func TestDamagedPhotoIsListedAndFailsNoBackup(t *testing.T) {
	f, photo := newFixture(t).start("halina", "marek"), generateBody("photo", 200<<10)
	f.put("halina", "damaged.jpg", photo)
	for id := range f.waitForChunks(1) {
		for _, directory := range f.listBlobDirectories() {
			paths, _ := filepath.Glob(filepath.Join(directory, "*.chunks"))
			for _, path := range paths {
				volume, _ := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), ".chunks"), 10, 64)
				blobtest.DamageChunk(t, directory, blobapi.VolumeID(volume), id)
			}
		}
	}
	f.put("halina", "intact.jpg", photo)
	f.put("marek", "note", []byte("text"))
	if result := f.TryCLI("damage", "list", "halina"); result.ExitCode != 1 || !strings.Contains(result.Stdout, "damaged.jpg") {
		t.Fatalf("damage list = %+v, expected damaged.jpg, which nothing has read", result)
	}
	if body, err := f.s3.Get(t.Context(), "halina", "damaged.jpg"); err == nil {
		t.Fatalf("the damaged photo was read, with %d bytes", len(body))
	}
	result := f.TryCLI("damage", "list", "--json")
	var report client.DamageReport
	harness.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &report))
	if result.ExitCode != 1 || report.CheckedUserCount != 2 || len(report.Damaged) != 1 || report.Damaged[0].User+"/"+report.Damaged[0].Key != "halina/damaged.jpg" {
		t.Fatalf("damage list = %+v, expected halina/damaged.jpg", result)
	}
	f.RunCLI("damage", "list", "marek")
	if result := f.TryCLI("damage", "list", "nobody"); result.ExitCode != 1 || !strings.Contains(result.Stdout, "nobody could not be checked") {
		t.Fatalf("damage list of an unknown user = %+v", result)
	}

	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(f.TryCLI("backup", "create", "--json").Stdout), &backup))
	f.deleteObject("halina", "intact.jpg")
	f.TryCLI("backup", "restore", backup.ID, "--user", "halina", "--yes")
	f.expectObject("halina", "intact.jpg", photo)
	f.deleteObject("halina", "damaged.jpg")
	f.RunCLI("damage", "list")
}
