package layers

import (
	"context"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// JobFilter says whether the unneeded files of a job may be deleted.
type JobFilter func(jobID string) (isEligible bool, _ error)

// FindUnneeded sets the Unneeded of its result: the files of the jobs that isEligible accepts which no backup needs. Where damage
// hides what a backup needs, it names none. Its listing also shows the damage that Check would find.
func (n Inspection) FindUnneeded(ctx context.Context, files repository.Repository, isEligible JobFilter) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files, true)
	if err != nil {
		return InspectionResult{}, err
	}
	listed, err := n.listFiles(ctx, files)
	if err == nil {
		v.result.Unneeded, err = v.selectUnneeded(listed, isEligible, n.FirstBlobRoundID)
	}
	if err == nil {
		err = v.checkListing(ctx, files, listed)
	}
	return v.result, err
}

// ConfirmUnneeded is FindUnneeded for candidates, which another node has named, in place of a listing.
func (n Inspection) ConfirmUnneeded(ctx context.Context, files repository.Repository, isEligible JobFilter, candidates []repository.VersionedFile) (InspectionResult, error) {
	v, err := n.takeInventory(ctx, files, true)
	if err != nil {
		return InspectionResult{}, err
	}
	// The inventory knows nothing of the files outside the prefix.
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(file repository.VersionedFile) bool {
		return !strings.HasPrefix(file.Name, blobDirectory+n.Prefix.formatPath()) && !strings.HasPrefix(file.Name, recordDirectory+n.Prefix.formatPath())
	})
	unneeded, err := v.selectUnneeded(candidates, isEligible, n.FirstBlobRoundID)
	return InspectionResult{Unneeded: unneeded}, err
}

func (v *inventory) selectUnneeded(listed []repository.VersionedFile, isEligible JobFilter, firstBlobRoundID string) (unneeded []repository.VersionedFile, err error) {
	eligibleJobs := map[string]bool{}
	for _, file := range listed {
		parsed, isValid := parseFileName(file.Name)
		isUnneeded := isValid && v.users.Contains(parsed.user) && v.needed[getOriginalName(file.Name)] == nil && !containsUser(v.unknown, parsed.user)
		if _, isKnown := eligibleJobs[parsed.jobID]; isUnneeded && !isKnown {
			if eligibleJobs[parsed.jobID], err = isEligible(parsed.jobID); err != nil {
				return nil, err
			}
		}
		isTrimmed := IsBlobFile(file.Name) && parsed.isOfRound() && parsed.jobID < firstBlobRoundID
		if isUnneeded && (eligibleJobs[parsed.jobID] || isTrimmed) || repository.IsTemporary(file.Name) {
			unneeded = append(unneeded, file)
		}
	}
	return unneeded, nil
}
