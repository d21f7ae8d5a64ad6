package layers

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// neededFile is a file on which a backup depends.
type neededFile struct {
	// sizeBytes is zero for an index.
	sizeBytes int64
	users     wire.Range
	// A segment has references, and any other file a digest.
	references []Segment
	digest     Digest
	isNewest   bool
	// checksum is zero for an index, and for a file of release 0.5.0 or earlier.
	checksum repository.Checksum
}

// inventory is the files of a prefix that backups need.
type inventory struct {
	reader *Reader
	users  wire.Range
	needed map[string]*neededFile
	// bundled holds the segments of deltas that start in the prefix. A prune selects their files by age.
	bundled []Segment
	// unknown holds the users for whom damage hides which files are needed.
	unknown   []wire.Range
	seenBlobs map[blobKey]bool
	// isForPrune also includes the blobs of each open chain's base that its deltas have replaced.
	isForPrune bool
	// suspectUsers have a record without its blobs in some layer, which a later layer may supersede.
	suspectUsers map[wire.StorageID]bool
	result       InspectionResult
}

type blobKey struct {
	user  wire.StorageID
	id    storageapi.BlobID
	jobID string
}

func (n Inspection) takeInventory(ctx context.Context, files repository.Repository, isForPrune bool) (*inventory, error) {
	v := &inventory{reader: NewReader(files), users: n.Prefix.GetRange(), needed: map[string]*neededFile{}, seenBlobs: map[blobKey]bool{}}
	v.isForPrune = isForPrune
	seenEntries := map[Entry]bool{}
	for age, entries := range n.Backups {
		entries = slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return seenEntries[entry] })
		if len(entries) > 0 && len(n.Backups) > 1 {
			v.reader.rotateCache()
		}
		for _, entry := range entries {
			seenEntries[entry] = true
			if err := v.addEntry(ctx, entry, age == 0); err != nil {
				return nil, err
			}
		}
		if age == 0 {
			v.result.Damage = v.reader.ListDamage()
		}
	}
	v.result.OlderDamage = slices.DeleteFunc(slices.Clone(v.reader.ListDamage()), func(damage Damage) bool { return slices.Contains(v.result.Damage, damage) })
	return v, nil
}

// addFile returns the record of a file, or nil if its name is outside the prefix.
func (v *inventory) addFile(name string, file neededFile) *neededFile {
	if parsed, _ := parseFileName(name); !v.users.Contains(parsed.user) {
		return nil
	}
	if v.needed[name] == nil {
		v.needed[name] = &file
	}
	return v.needed[name]
}

func (v *inventory) addEntry(ctx context.Context, entry Entry, isNewest bool) error {
	for _, name := range []string{entry.Index, entry.Index + DuplicateSuffix} {
		v.addFile(name, neededFile{users: entry.Range, digest: entry.Digest, isNewest: isNewest})
	}
	loaded, err := v.reader.readChain(ctx, entry)
	if errors.Is(err, wire.ErrCorrupt) {
		v.unknown = append(v.unknown, entry.Extent)
		return nil
	} else if err != nil {
		return err
	}
	// A later delta may refer to any blob of these or of the base, even to one whose record has been deleted and is then restored.
	if !entry.Chain.IsClosed && entry.Chain.HasDeltas() {
		err := v.reader.visitDeltaBlobs(ctx, loaded.listDeltas(), v.users, func(record *item) { v.addBlobs(record, isNewest) })
		if err == nil && v.isForPrune { // A rebase has no manifest that would keep its blobs.
			err = v.addCatalog(ctx, loaded.base, isNewest)
		}
		if err != nil {
			return err
		}
	}
	index := loaded.buildIndex()
	for _, segment := range index.listSegments() {
		if segment.isBundled() {
			if v.users.Contains(segment.Range.Start) {
				v.bundled = append(v.bundled, segment)
			}
			continue
		}
		file := v.addFile(segment.Name, neededFile{sizeBytes: segment.SizeBytes, users: segment.Range, checksum: segment.Checksum, isNewest: isNewest})
		if file != nil && !slices.ContainsFunc(file.references, func(other Segment) bool { return other.Range.Covers(segment.Range) }) {
			file.references = append(file.references, segment)
		}
	}
	return v.addCatalog(ctx, index, isNewest)
}

func (v *inventory) addCatalog(ctx context.Context, index Index, isNewest bool) error {
	for next, err := range v.reader.mergeCatalog(ctx, index, v.users) {
		switch {
		case err != nil:
			return err
		case next.item != nil:
			v.addBlobs(next.item, isNewest)
		case !next.isRecovered:
			v.unknown = append(v.unknown, next.getUsers())
		}
	}
	return nil
}

func (v *inventory) addBlobs(record *item, isNewest bool) {
	for _, blob := range record.blobs {
		if key := (blobKey{record.User, blob.id, blob.jobID}); !v.seenBlobs[key] {
			v.seenBlobs[key] = true
			for index, part := range blob.parts {
				v.needed[blob.formatPartName(record.User, index)] = &neededFile{
					sizeBytes: part.sizeBytes, users: GetUserRange(record.User, record.User), digest: part.digest, checksum: part.checksum, isNewest: isNewest,
				}
			}
		}
	}
}

func (v *inventory) recordDamage(name string) {
	file, list := v.needed[name], &v.result.OlderDamage
	if file.isNewest {
		list = &v.result.Damage
	}
	if len(file.references) == 0 {
		*list = list.Add(Damage{File: name, Range: file.users})
	}
	for _, segment := range file.references {
		*list = list.Add(Damage{File: name, Range: segment.Range})
	}
}
