package stampmerge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

var (
	objectID = bytes.Repeat([]byte{7}, storageapi.ObjectIDBytes)
	allSpans = storageapi.NewRangeSpans(wire.Range{})
	vacated  = storageapi.Stamps{IsVacated: true}
)

// testObject holds the records of one object by key. Its methods write what a gateway and a partition would.
type testObject map[string]storageapi.Record

// getSequence grows with stamp, as a gateway's clock does.
func getSequence(stamp storageapi.Stamp) uint64 {
	return stamp.Incarnation<<48 | stamp.Term<<32 | stamp.Revision
}

func newVersionID(stamp storageapi.Stamp) (id storageapi.VersionID) {
	binary.BigEndian.PutUint64(id[:], ^getSequence(stamp))
	return id
}

func (o testObject) listRecords() (records []storageapi.Record) {
	for _, key := range slices.Sorted(maps.Keys(o)) {
		records = append(records, o[key])
	}
	return records
}

// listVersions returns the newest first.
func (o testObject) listVersions() (versions []export.Version) {
	for _, record := range o {
		if !record.Deleted && !storageapi.IsUploadKey(record.Key) {
			versions = append(versions, export.ParseVersion(record))
		}
	}
	slices.SortFunc(versions, func(left, right export.Version) int {
		return cmp.Compare(right.Label.GetSequence(), left.Label.GetSequence())
	})
	return versions
}

func (o testObject) findVersion(id storageapi.VersionID) (version export.Version, exists bool) {
	for _, version := range o.listVersions() {
		if version.Label.ID == id {
			return version, true
		}
	}
	return version, false
}

func (o testObject) putRecord(key []byte, record storageapi.Record) {
	record.Key = key
	o[string(key)] = record
}

func (o testObject) putTombstone(key []byte, stamps storageapi.Stamps) {
	o[string(key)] = newTombstone(string(key), stamps)
}

func (o testObject) putVersion(id storageapi.VersionID, stamp storageapi.Stamp, isVersioned bool) {
	label := storageapi.VersionLabel{ID: id}
	if isVersioned && id.IsNull() {
		label.NullSequence = getSequence(stamp)
		o.putTombstone(storageapi.NewNoncurrentKey(objectID, id), storageapi.Stamps{Write: stamp})
	}
	if previous, exists := o[string(objectID)]; exists && !previous.Deleted && export.ParseVersion(previous).Label.ID != id {
		o.putRecord(storageapi.NewNoncurrentKey(objectID, export.ParseVersion(previous).Label.ID), previous)
	}
	record := storageapi.Record{Meta: fmt.Append(label.Append(nil), stamp)}
	record.Attributes.Stamps.Write = stamp
	o.putRecord(objectID, record)
}

func (o testObject) tagVersion(id storageapi.VersionID, stamp storageapi.Stamp) {
	version, _ := o.findVersion(id)
	version.Label.TagChangeCount++
	version.Meta, version.Attributes.Stamps.Tags = fmt.Append(version.Label.Append(nil), stamp), stamp
	o.putRecord(version.Key, version.Record)
}

// deleteObject is a deletion in a bucket without versioning.
func (o testObject) deleteObject(stamp storageapi.Stamp) {
	o.putTombstone(objectID, storageapi.Stamps{Write: stamp})
}

func (o testObject) deleteVersion(id storageapi.VersionID, stamp storageapi.Stamp) {
	version, exists := o.findVersion(id)
	o.putTombstone(storageapi.NewNoncurrentKey(objectID, id), storageapi.Stamps{Write: stamp})
	if !exists || !version.IsCurrent() {
		return
	}
	o.putTombstone(objectID, vacated)
	if remaining := o.listVersions(); len(remaining) > 0 {
		o.putTombstone(remaining[0].Key, vacated)
		o.putRecord(objectID, remaining[0].Record)
	}
}

// mergeAndRepeat commits the result for input, whose stored copy is o. It fails unless a second merge changes nothing.
func (o testObject) mergeAndRepeat(input *Input) error {
	if len(input.Stored.Records)+len(input.Returned.Records) == 0 {
		return nil
	}
	result, err := MergeObject(input)
	if err != nil {
		return err
	}
	for _, record := range slices.Concat(result.Changes, result.Tombstones) {
		o.putRecord(record.Key, record)
	}
	repeated := *input
	repeated.Stored.Records = o.listRecords()
	if result, err = MergeObject(&repeated); err != nil || len(result.Changes)+len(result.Tombstones) > 0 {
		return fmt.Errorf("the repeated merge has result %+v and error %v", result, err) //nolint:errorlint // It must not match export.ErrUnordered.
	}
	return nil
}
