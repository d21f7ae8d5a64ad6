package layers

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Inspection concerns the files that are named after the users of Prefix.
type Inspection struct {
	Prefix Prefix `json:"prefix"`
	// Backups holds, newest first, the entries of each backup whose Extent overlaps Prefix.
	Backups [][]Entry `json:"backups"`
	// VerifyAfterJobID, unless empty, makes Check also compare the files of later jobs with their digests.
	VerifyAfterJobID string `json:"verify_after_job_id,omitempty"`
	// FirstBlobRoundID, unless empty, makes the blob files of earlier rounds eligible for FindUnneeded, whatever its filter says.
	FirstBlobRoundID string `json:"first_blob_round_id,omitempty"`
	// SampleFraction, unless zero, makes Verify read only that part of the bytes, and rely on stored checksums for the others.
	SampleFraction float64 `json:"sample_fraction,omitempty"`
}

// InspectionResult is the result of Check, Verify or FindUnneeded.
type InspectionResult struct {
	// Damage concerns the first of the backups, and OlderDamage only later ones.
	Damage, OlderDamage DamageList
	VerifiedBytes       int64
	// IncompleteRanges holds the users of whom the first backup has a record without its blobs. Only Verify sets it.
	IncompleteRanges []wire.Range
	// Unneeded is sorted by name.
	Unneeded []repository.VersionedFile
}

func (n Inspection) listFiles(ctx context.Context, files repository.Repository) ([]repository.VersionedFile, error) {
	blobs, blobErr := repository.ListVersions(ctx, files, blobDirectory+n.Prefix.formatPath())
	records, recordErr := repository.ListVersions(ctx, files, recordDirectory+n.Prefix.formatPath())
	return append(blobs, records...), errors.Join(blobErr, recordErr)
}

// Check finds the files that are missing, archived or have the wrong size. It reads only
// indexes, catalogs, and the files that VerifyAfterJobID selects.
func (n Inspection) Check(ctx context.Context, files repository.Repository) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files, false)
	if err != nil {
		return InspectionResult{}, err
	}
	listed, err := n.listFiles(ctx, files)
	if err != nil {
		return InspectionResult{}, err
	}
	if n.VerifyAfterJobID != "" {
		if err := v.verifyFiles(ctx, files, v.listNeeded(n.VerifyAfterJobID)); err != nil {
			return InspectionResult{}, err
		}
	}
	err = v.checkListing(ctx, files, listed)
	return v.result, err
}

// checkListing records the damage of the needed files that listed lacks, or has with another size or as archived.
func (v *inventory) checkListing(ctx context.Context, files repository.Repository, listed []repository.VersionedFile) error {
	isIntact, hasWrongSize := map[string]bool{}, map[string]bool{}
	for _, file := range listed {
		name := getOriginalName(file.Name)
		switch needed := v.needed[name]; {
		case needed == nil || file.IsDeleted:
		case needed.sizeBytes != file.SizeBytes && needed.sizeBytes != 0:
			hasWrongSize[name] = true
		case !file.MayBeArchived: // Only a read shows whether it is.
			isIntact[name] = true
		}
	}
	damagedCount := 0
	for name, file := range v.needed {
		if isIntact[name] {
			continue
		}
		// A listing may omit a file. Beyond maxDamageCount files, a DamageList only marks ranges as suspect.
		if damagedCount <= maxDamageCount && !hasWrongSize[name] {
			_, err := files.GetRange(ctx, name, max(file.sizeBytes-1, 0), 1)
			if err == nil {
				continue
			} else if !IsDamage(err) {
				return err
			}
		}
		damagedCount++
		v.recordDamage(name)
	}
	return nil
}

// Verify compares every needed file with its digest.
func (n Inspection) Verify(ctx context.Context, files repository.Repository) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files, false)
	if err != nil {
		return InspectionResult{}, err
	}
	if n.SampleFraction > 0 {
		listed, err := n.listFiles(ctx, files)
		if err == nil {
			err = v.verifySample(ctx, files, listed, n.SampleFraction)
		}
		return v.result, err
	}
	if err := v.verifyFiles(ctx, files, v.listNeeded("")); err != nil {
		return v.result, err
	}
	reader := NewReader(files)
	for segments := range slices.Chunk(v.bundled, maxConcurrentReadCount) {
		contents, err := reader.loadSegments(ctx, segments)
		if err != nil {
			return v.result, err
		}
		for index, segment := range segments {
			v.result.VerifiedBytes += segment.SizeBytes
			v.addSuspectUsers(contents[index])
		}
	}
	v.result.Damage = v.result.Damage.Add(reader.ListDamage()...)
	if len(n.Backups) > 0 {
		v.result.IncompleteRanges, err = v.findUsersWithMissingBlobs(ctx, n.Backups[0])
	}
	return v.result, err
}

// listNeeded returns the names of the needed files of the jobs after afterJobID.
func (v *inventory) listNeeded(afterJobID string) (names []string) {
	for name := range v.needed {
		if parsed, isValid := parseFileName(name); !isValid || parsed.jobID > afterJobID {
			names = append(names, name)
		}
	}
	return names
}

// verifyFiles compares the needed files called names with their digests.
func (v *inventory) verifyFiles(ctx context.Context, files repository.Repository, names []string) error {
	reads, readContext := errgroup.WithContext(ctx)
	var resultMutex sync.Mutex
	transfers := semaphore.NewWeighted(maxTransferChunkCount)
	for _, name := range names {
		file := v.needed[name]
		weight := getTransferWeight(int(file.sizeBytes / typicalChunkBytes))
		if transfers.Acquire(readContext, weight) != nil {
			break
		}
		reads.Go(func() error {
			defer transfers.Release(weight)
			elements, isIntact, err := file.verifyContent(readContext, files, name)
			resultMutex.Lock()
			defer resultMutex.Unlock()
			v.addSuspectUsers(elements)
			if v.result.VerifiedBytes += file.sizeBytes; !isIntact && err == nil {
				v.recordDamage(name)
			}
			return err
		})
	}
	return errors.Join(reads.Wait(), ctx.Err())
}

// verifyContent also returns the elements of a segment.
func (f *neededFile) verifyContent(ctx context.Context, files repository.Repository, name string) (_ []element, isIntact bool, _ error) {
	if len(f.references) > 0 {
		reader, whole := NewReader(files), f.references[0]
		whole.Range = wire.Range{}
		elements, err := reader.readSegment(ctx, whole)
		return elements, len(reader.ListDamage()) == 0, err
	}
	_, err := Part{Name: name, Digest: f.digest}.readContent(ctx, files)
	if IsDamage(err) {
		return nil, false, nil
	}
	return nil, err == nil, err
}
