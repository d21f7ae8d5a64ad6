package layers

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// maxConcurrentDeletionCount bounds the requests of one prune task.
const maxConcurrentDeletionCount = 16

// Inspection concerns the files that are named after the users of Prefix.
type Inspection struct {
	Prefix Prefix `json:"prefix"`
	// Backups holds, newest first, the entries of each backup whose Extent overlaps Prefix.
	Backups [][]Entry `json:"backups"`
	// VerifyAfterJobID, unless empty, makes Check also compare the files of later jobs with their digests.
	VerifyAfterJobID string `json:"verify_after_job_id,omitempty"`
}

// InspectionResult is the result of Check, Verify or Prune.
type InspectionResult struct {
	// Damage concerns the first of the backups, and OlderDamage only later ones.
	Damage, OlderDamage         DamageList
	VerifiedBytes, DeletedBytes int64
	// DeniedDeletion is the error of a deletion that the repository denied, or empty.
	DeniedDeletion string
}

func (n Inspection) listFiles(ctx context.Context, files repository.Repository) ([]repository.File, error) {
	blobs, blobErr := repository.ListWithAbandoned(ctx, files, blobDirectory+n.Prefix.formatPath())
	records, recordErr := repository.ListWithAbandoned(ctx, files, recordDirectory+n.Prefix.formatPath())
	return append(blobs, records...), errors.Join(blobErr, recordErr)
}

// Check finds the files that are missing, archived or have the wrong size. It reads only
// indexes, catalogs, and the files that VerifyAfterJobID selects.
func (n Inspection) Check(ctx context.Context, files repository.Repository) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files)
	if err != nil {
		return InspectionResult{}, err
	}
	listed, err := n.listFiles(ctx, files)
	if err != nil {
		return InspectionResult{}, err
	}
	if n.VerifyAfterJobID != "" {
		if err := v.verifyFiles(ctx, files, n.VerifyAfterJobID); err != nil {
			return InspectionResult{}, err
		}
	}
	for _, file := range listed {
		switch needed := v.needed[file.Name]; {
		case needed == nil:
			continue
		case needed.sizeBytes != file.SizeBytes && needed.sizeBytes != 0:
			v.recordDamage(file.Name)
		case file.MayBeArchived:
			continue // Only a read shows whether it is.
		}
		delete(v.needed, file.Name)
	}
	damagedCount := 0
	for name, file := range v.needed {
		// A listing may omit a file. Beyond maxDamageCount files, a DamageList only marks ranges as suspect.
		if damagedCount <= maxDamageCount {
			_, err := files.GetRange(ctx, name, max(file.sizeBytes-1, 0), 1)
			if err != nil && !IsDamage(err) {
				return InspectionResult{}, err
			}
			if err == nil {
				continue
			}
		}
		damagedCount++
		v.recordDamage(name)
	}
	return v.result, nil
}

// Verify compares every needed file with its digest.
func (n Inspection) Verify(ctx context.Context, files repository.Repository) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files)
	if err != nil {
		return InspectionResult{}, err
	}
	if err := v.verifyFiles(ctx, files, ""); err != nil {
		return v.result, err
	}
	reader := NewReader(files)
	for segments := range slices.Chunk(v.bundled, maxConcurrentReadCount) {
		if _, err := reader.readSegments(ctx, segments); err != nil {
			return v.result, err
		}
		for _, segment := range segments {
			v.result.VerifiedBytes += segment.SizeBytes
		}
	}
	v.result.Damage = v.result.Damage.Add(reader.ListDamage()...)
	return v.result, nil
}

// verifyFiles compares the needed files of the jobs after afterJobID with their digests.
func (v *inventory) verifyFiles(ctx context.Context, files repository.Repository, afterJobID string) error {
	reads, readContext := errgroup.WithContext(ctx)
	var resultMutex sync.Mutex
	transfers := semaphore.NewWeighted(maxTransferChunkCount)
	for name, file := range v.needed {
		if parsed, isValid := parseFileName(name); isValid && parsed.jobID <= afterJobID {
			continue
		}
		weight := getTransferWeight(int(file.sizeBytes / typicalChunkBytes))
		if transfers.Acquire(readContext, weight) != nil {
			break
		}
		reads.Go(func() error {
			defer transfers.Release(weight)
			isIntact, err := file.verifyContent(readContext, files, name)
			resultMutex.Lock()
			defer resultMutex.Unlock()
			if v.result.VerifiedBytes += file.sizeBytes; !isIntact && err == nil {
				v.recordDamage(name)
			}
			return err
		})
	}
	return errors.Join(reads.Wait(), ctx.Err())
}

func (f *neededFile) verifyContent(ctx context.Context, files repository.Repository, name string) (isIntact bool, _ error) {
	if len(f.references) > 0 {
		reader, whole := NewReader(files), f.references[0]
		whole.Range = wire.Range{}
		_, err := reader.readSegment(ctx, whole)
		return len(reader.ListDamage()) == 0, err
	}
	content, err := files.Get(ctx, name)
	if IsDamage(err) {
		return false, nil
	}
	return sha256.Sum256(content) == f.digest, err
}

// Prune deletes the files for which isEligible holds and that no backup needs. Where
// damage hides what a backup needs, or if isEligible fails, it deletes nothing. A file whose
// deletion is denied, as by a retention lock, does not keep it from deleting the others.
func (n Inspection) Prune(ctx context.Context, files repository.Repository, isEligible func(jobID string) (bool, error), isDryRun bool) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files)
	if err != nil {
		return InspectionResult{}, err
	}
	listed, err := n.listFiles(ctx, files)
	if err != nil {
		return InspectionResult{}, err
	}
	var unneeded []repository.File
	eligibleJobs := map[string]bool{}
	for _, file := range listed {
		parsed, isValid := parseFileName(file.Name)
		isUnneeded := isValid && v.needed[file.Name] == nil && !containsUser(v.unknown, parsed.user)
		if _, isKnown := eligibleJobs[parsed.jobID]; isUnneeded && !isKnown {
			if eligibleJobs[parsed.jobID], err = isEligible(parsed.jobID); err != nil {
				return InspectionResult{}, err
			}
		}
		if (isUnneeded && eligibleJobs[parsed.jobID]) || repository.IsTemporary(file.Name) {
			unneeded = append(unneeded, file)
		}
	}
	err = v.deleteFiles(ctx, files, unneeded, isDryRun)
	return v.result, err
}

func (v *inventory) deleteFiles(ctx context.Context, files repository.Repository, unneeded []repository.File, isDryRun bool) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxConcurrentDeletionCount)
	var resultMutex sync.Mutex
	for _, file := range unneeded {
		deletions.Go(func() (err error) {
			if !isDryRun {
				err = files.Delete(ctx, file.Name)
			}
			resultMutex.Lock()
			defer resultMutex.Unlock()
			if err == nil {
				v.result.DeletedBytes += file.SizeBytes
			} else if repository.IsDenied(err) {
				v.result.DeniedDeletion, err = err.Error(), nil
			}
			return err
		})
	}
	return deletions.Wait()
}
