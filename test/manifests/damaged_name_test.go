package manifests

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// readLogs returns the written part of each log segment of the storage nodes, by path.
func (f *fixture) readLogs() map[string][]byte {
	logs := map[string][]byte{}
	for _, node := range f.ListNodes(wire.RoleStorage) {
		paths, _ := filepath.Glob(filepath.Join(node.ListStores()[0], "log", "*.wal"))
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			if !errors.Is(err, fs.ErrNotExist) {
				harness.RequireNoError(f.t, err)
			}
			logs[path] = bytes.Clone(bytes.TrimRight(contents, "\x00"))
		}
	}
	return logs
}

// putWithDamagedName writes an empty object, and flips a bit of its encrypted name on every
// replica. The name must be so long that it is most of what the write adds to each log.
func (f *fixture) putWithDamagedName(userID, name string) {
	f.putAndDamageName(userID, name, func() {})
}

// putAndDamageName is putWithDamagedName, and calls beforeDamage while the record is intact.
func (f *fixture) putAndDamageName(userID, name string, beforeDamage func()) {
	const windowBytes, replicaCount = 32, 3
	before := f.readLogs()
	f.put(userID, name, nil)
	var ciphertext []byte
	harness.WaitUntil(f.t, "every replica has the record", func() error {
		logs := f.readLogs()
		for path, contents := range logs {
			var shared [][]byte
			for window := range slices.Chunk(contents[min(len(before[path]), len(contents)):], windowBytes) {
				copyCount := 0
				for _, other := range logs {
					copyCount += bytes.Count(other, window)
				}
				if copyCount == replicaCount {
					shared = append(shared, window)
				}
			}
			if len(shared)*windowBytes > len(name)*9/10 {
				ciphertext = shared[len(shared)/2]
				return nil
			}
		}
		return errors.New("the logs share too few new bytes")
	})
	beforeDamage()
	// A log writes its last block again with the next entry.
	padding := generateBody("padding", 32<<10)
	f.put(userID, "padding", padding)
	harness.WaitUntil(f.t, "the record is damaged", func() (err error) {
		for path, contents := range f.readLogs() {
			if offset := bytes.Index(contents, ciphertext); offset >= 0 && len(contents)-offset < len(padding) {
				err = fmt.Errorf("%s lacks the padding", path)
			} else if offset >= 0 {
				harness.RequireNoError(f.t, harness.FlipBit(path, int64(offset)))
			}
		}
		return err
	})
}

func TestDamagedNameBlocksNoHoldExportAndCanBeDeleted(t *testing.T) {
	f, user := newFixture(t).start("halina"), "halina"
	heldName, currentName := strings.Repeat("h", 1000), strings.Repeat("c", 1000)
	f.put(user, "note", []byte("first"))
	f.putWithDamagedName(user, heldName)
	f.putWithDamagedName(user, currentName)
	f.RunCLI("hold", "set", user)
	f.deleteObject(user, heldName)
	f.put(user, "note", []byte("current"))

	directory := filepath.Join(t.TempDir(), "held")
	result := f.TryCLI("hold", "export", user, "--kept-only", "--output", directory)
	if result.ExitCode != 1 || strings.Count(result.Stdout, "damaged on every replica") != 1 {
		t.Fatalf("hold export = %+v, expected a report of one damaged version", result)
	}
	if contents := f.readExportedVersions(directory); len(contents) != 1 || len(contents["note"]) != 1 || string(contents["note"][0]) != "first" {
		t.Fatalf("exported versions = %q, expected the first note", contents)
	}

	listObjects := func() (*s3.ListObjectsV2Output, error) {
		return f.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &user})
	}
	// The index has a second copy of the name.
	if listing, err := listObjects(); err != nil || len(listing.Contents) != 3 || *listing.Contents[0].Key != currentName {
		t.Fatalf("listing = %+v, error = %v, expected the unreadable object too", listing, err)
	}
	if _, err := f.s3.Get(t.Context(), user, currentName); err == nil || harness.GetErrorCode(err) == "NoSuchKey" {
		t.Fatalf("reading the damaged object: error = %v, expected a failure", err)
	}
	device := &harness.Device{UserID: user}
	if _, err := device.Synchronize(t.Context(), f.Client); err != nil || len(device.Objects) != 3 || device.Objects[currentName].ContentType != "" {
		t.Fatalf("the change feed has %d objects with error %v, expected the unreadable one too, without its headers", len(device.Objects), err)
	}
	var report client.DamageReport
	harness.RequireNoError(t, json.Unmarshal([]byte(f.TryCLI("damage", "list", "--json").Stdout), &report))
	if len(report.Damaged) != 2 || report.Damaged[0].Key != currentName || report.Damaged[0].IsHeld || !report.Damaged[1].IsHeld {
		t.Fatalf("damage list = %+v, expected the object and a held copy", report)
	}
	currentID, heldID := report.Damaged[0].ObjectID, report.Damaged[1].ObjectID
	for _, refused := range [][]string{{currentID}, {heldID, "--yes"}, {"", "--yes"}, {currentID[:2], "--yes"}} {
		if result := f.TryCLI(append([]string{"damage", "delete", user}, refused...)...); result.ExitCode == 0 {
			t.Fatalf("damage delete %q = %+v, expected a refusal", refused, result)
		}
	}
	f.RunCLI("damage", "delete", user, currentID, "--yes")
	if listing, err := listObjects(); err != nil || len(listing.Contents) != 2 {
		t.Fatalf("listing = %+v, error = %v, expected the note and the padding", listing, err)
	}
	if _, err := device.Synchronize(t.Context(), f.Client); err != nil || len(device.Objects) != 2 {
		t.Fatalf("the change feed has %d objects with error %v, expected the note and the padding", len(device.Objects), err)
	}
	f.checkLateDamageDeletion(user, currentName, currentID)
}

// checkLateDamageDeletion requires that the object has no damaged record.
func (f *fixture) checkLateDamageDeletion(user, name, objectID string) {
	recorder := f.NewRecordingClient(f.AccessKey.ID, f.AccessKey.Secret)
	if _, err := recorder.DeleteDamagedRecords(f.t.Context(), user, objectID); !errors.Is(err, client.ErrNotFound) {
		f.t.Fatalf("deletion without damage = %v, expected ErrNotFound", err)
	}
	sendCopy := recorder.CopyLastRequest()
	f.putWithDamagedName(user, name)
	if statusCode := sendCopy(); statusCode != http.StatusNotFound {
		f.t.Fatalf("the late copy got status %d, expected 404", statusCode)
	}
	f.RunCLI("damage", "delete", user, objectID, "--yes")
}
