package backup

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// versionedObject tracks the versions that an object must have.
type versionedObject struct {
	dataset *dataset
	objectPath
	// versionIDs are in the order of a listing, newest first.
	versionIDs []string
	bodies     map[string][]byte
}

func (d *dataset) createVersionedObject(userID, name string, versionCount int) *versionedObject {
	o := &versionedObject{dataset: d, objectPath: objectPath{userID, name}, bodies: map[string][]byte{}}
	for range versionCount {
		o.putVersion()
	}
	return o
}

func (o *versionedObject) putVersion() {
	o.dataset.putObject(o.userID, o.name, photoBytes)
	id := o.dataset.listVersionIDs(o.userID, o.name)[0]
	o.versionIDs, o.bodies[id] = slices.Insert(o.versionIDs, 0, id), o.dataset.expected[o.objectPath]
}

func (o *versionedObject) deleteVersion(index int) {
	o.dataset.deleteVersion(o.userID, o.name, o.versionIDs[index])
	o.versionIDs = slices.Delete(o.versionIDs, index, index+1)
}

func (o *versionedObject) checkVersions(hasDeleteMarker bool) {
	t := o.dataset.t
	t.Helper()
	listing, err := o.dataset.s3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &o.userID, Prefix: &o.name})
	harness.RequireNoError(t, err)
	var ids []string
	for index, version := range listing.Versions {
		ids = append(ids, *version.VersionId)
		output, err := o.dataset.s3.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &o.userID, Key: &o.name, VersionId: version.VersionId})
		harness.RequireNoError(t, err)
		body, err := io.ReadAll(output.Body)
		output.Body.Close()
		if err != nil || !bytes.Equal(body, o.bodies[*version.VersionId]) || *version.IsLatest != (index == 0 && !hasDeleteMarker) {
			t.Errorf("version %d of %s has a wrong body or IsLatest = %v: %v", index, o.name, *version.IsLatest, err)
		}
	}
	if !slices.Equal(ids, o.versionIDs) || (len(listing.DeleteMarkers) == 1) != hasDeleteMarker {
		t.Errorf("%s has versions %v and %d delete markers, expected %v", o.name, ids, len(listing.DeleteMarkers), o.versionIDs)
	}
}

func TestChangeOfOneVersionHidesNoOtherReturnedVersion(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(userID)
	objects := map[string]*versionedObject{}
	for name, versionCount := range map[string]int{"created": 0, "written": 1, "marked": 1, "emptied": 1, "promoted": 2, "truncated": 1, "reserved": 1} {
		objects[name] = d.createVersionedObject(userID, name, versionCount)
	}
	backup := d.createBackup()
	for _, object := range objects {
		object.putVersion()
		object.putVersion()
	}
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	objects["created"].putVersion()
	objects["written"].putVersion()
	d.deleteObject(objects["marked"].objectPath)
	objects["emptied"].deleteVersion(2)
	objects["promoted"].deleteVersion(2)
	objects["truncated"].deleteVersion(0)
	d.deleteVersion(userID, "reserved", strings.Repeat("f", 32)) // export.OverwriteMarkerID
	d.remountInTurn(remount, nodes[:2]...)
	d.RunCLI("partition", "returned", "recover", "--yes")
	for name, object := range objects {
		object.checkVersions(name == "marked")
		object.deleteVersion(0)
	}
	d.RunCLI("partition", "returned", "discard", "--missing", "--yes")
	for name, object := range objects {
		object.checkVersions(name == "marked")
	}
	d.RunCLI("damage", "list")
}

func TestReturnedDeletionOfANullOrTaggedVersionIsRepeatedBelowALaterWrite(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	null := d.createVersionedObject(userID, "null", 1)
	d.enableVersioning(userID)
	tagged, retagged := d.createVersionedObject(userID, "tagged", 1), d.createVersionedObject(userID, "retagged", 1)
	tagged.tagCurrentVersion()
	retagged.tagCurrentVersion()
	backup, retaggedIDs := d.createBackup(), slices.Clone(retagged.versionIDs)
	objects := []*versionedObject{null, tagged, retagged}
	for _, object := range objects {
		object.deleteVersion(0)
	}
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	d.removeRecordFiles(backup.ID) // The merge needs nothing of the backup.
	retagged.versionIDs = retaggedIDs
	retagged.tagCurrentVersion()
	for _, object := range objects {
		object.putVersion()
	}
	d.remountInTurn(remount, nodes[:2]...)
	d.expectReturnedFailure("did not recover 1 object ", "recover")
	for _, object := range objects {
		object.checkVersions(false)
	}
}

func (o *versionedObject) tagCurrentVersion() {
	t, tagging := o.dataset.t, &types.Tagging{TagSet: []types.Tag{{Key: new("color"), Value: new("red")}}}
	harness.WaitUntil(t, o.name+" is tagged", func() error {
		_, err := o.dataset.s3.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: &o.userID, Key: &o.name, Tagging: tagging})
		return err
	})
}

func TestVersionsWrittenAfterARestoreAreNotReportedAfterASplit(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 16)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(userID)
	object := d.createVersionedObject(userID, "diary", 2)
	backup := d.createBackup()
	d.splitPartitions()
	object.putVersion()
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	object.putVersion()
	object.putVersion()
	d.remountInTurn(remount, nodes[:2]...)
	d.RunCLI("partition", "returned", "recover", "--yes")
	object.checkVersions(false)
}

func TestDeletionOfOneVersionDuringARestoreSkipsNoOther(t *testing.T) {
	t.Parallel()
	d := startInterruptibleDataset(t, 1)
	userID := d.userIDs[0]
	d.enableVersioning(userID)
	for _, mode := range []string{"--overwrite=false", "--overwrite=true"} {
		objects := []*versionedObject{d.createVersionedObject(userID, "current"+mode, 3), d.createVersionedObject(userID, "noncurrent"+mode, 3)}
		single := d.createVersionedObject(userID, "single"+mode, 1)
		backup := d.createBackup()
		single.putVersion()
		for _, object := range append(objects, single) {
			for _, id := range object.versionIDs {
				d.deleteVersion(userID, object.name, id)
			}
		}
		finishRestore := d.startStalledRestore(backup, mode)
		for index, object := range objects {
			object.deleteVersion(index)
		}
		single.deleteVersion(0)
		finishRestore()
		for _, object := range append(objects, single) {
			object.checkVersions(false)
		}
	}
}
