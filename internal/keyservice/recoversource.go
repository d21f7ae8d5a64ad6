package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// drillLagTimeout is how long a drill lets the repository of a running cluster catch up with a mirror.
	drillLagTimeout = 2 * time.Second
	// extentTimeout bounds the listing of a repository that could not be restored.
	extentTimeout = 30 * time.Second
)

// ErrMirrorsMissing means that a recovery would lose users whose creation was acknowledged.
var ErrMirrorsMissing = fmt.Errorf("the repository is unusable, or users were created while it was failing, so the recovery needs "+
	"a majority of the key archive's mirrors on storage nodes: %w", wire.ErrUnavailable)

// ErrForked means that the repository and a mirror each have changes that the other lacks.
var ErrForked = fmt.Errorf("it continues a recovery or rollback that lacked the last changes of this repository: %w", wire.ErrConflict)

// restoredCopy is the state of one copy of the archive. It is zero if there is none.
type restoredCopy struct {
	archive.Restored
	controller keyapi.ControllerState
	// directory holds its database, under the data directory.
	directory string
	// mirror is empty for the repository.
	mirror string
	// hasDiverged means that it contradicts the repository within one incarnation.
	hasDiverged bool
}

func (c *restoredCopy) removeDirectory(config RecoveryConfig) error {
	if c.directory == "" {
		return nil
	}
	return os.RemoveAll(filepath.Join(config.DataDirectory, c.directory))
}

// listedMirror is a mirror at an address or a path. It is usable unless problem is set.
type listedMirror struct {
	location string
	archive  archive.Archive
	node     wire.NodeID
	extent   archive.Extent
	problem  error
}

// archiveSearch finds the copy of the key archive that reaches furthest.
type archiveSearch struct {
	RecoveryConfig
	newest        restoredCopy
	repository    *archive.Archive
	repositoryErr error
	// repositoryView is nil unless the repository was restored.
	repositoryView *state.View
	// repositoryExtent is zero if the repository could not be listed. Its Latest may be set only if the restore was incomplete.
	repositoryExtent archive.Extent
	listed           []*listedMirror
	// fork is the newest mirror that failed with ErrForked. isForkAbandoned means that its leader had stopped serving for that reason.
	fork            *listedMirror
	isForkAbandoned bool
}

// findNewest sets s.newest, or fails.
func (s *archiveSearch) findNewest(ctx context.Context) error {
	if s.repository, s.repositoryErr = openArchive(s.Settings); s.repositoryErr == nil {
		s.repositoryErr = s.restoreCopy(ctx, s.repository, "", s.RestoreOptions)
	}
	if len(s.Mirrors) == 0 {
		if s.repositoryErr == nil && s.IsDrill {
			_, s.repositoryErr = s.checkRestored(s.newest.Restored)
		}
		if s.repositoryErr == nil && s.IsDrill && !s.AllowsRollback && s.newest.UnusedFile == "" {
			s.repositoryErr = s.checkFirstMirrors()
		}
		if s.repositoryErr != nil {
			return s.repositoryErr
		}
		if isLossAccepted := s.newest.UnusedFile != "" || s.newest.IsUnconfirmed; isLossAccepted && s.checkMirrorMajority() == nil {
			return nil
		}
	}
	s.measureRepository(ctx)
	// The state in a mirror may name further ones.
	for {
		listed := s.listNewMirrors(ctx, s.listNamedLocations())
		if len(listed) == 0 {
			listed = s.listNewMirrors(ctx, s.listFallbackAddresses())
		}
		if len(listed) == 0 {
			break
		}
		s.restoreNewestMirror(ctx, listed)
	}
	if s.newest.State == nil {
		return s.appendProblems(s.repositoryErr)
	}
	if s.fork != nil && !s.isForkAbandoned && !s.AllowsMissingMirrors {
		return fmt.Errorf("mirror %s: %w", s.fork.location, ErrForked)
	}
	if err := s.checkLaterFiles(); err != nil {
		return s.appendProblems(err)
	}
	if s.IsDrill && len(s.Mirrors) == 0 && s.newest.mirror != "" {
		return s.checkRepositoryEnd(ctx)
	}
	return nil
}

// checkFirstMirrors fails if s.newest precedes mirrors that the repository has named. It then names none that could show that.
func (s *archiveSearch) checkFirstMirrors() error {
	if len(s.newest.State.View().Archive.Mirrors.Nodes) == 0 && s.SealStore.GetMirrorGeneration() == firstMirrorsMark {
		return fmt.Errorf("it names no mirror, but the seal store shows that it did: %w", archive.ErrRolledBack)
	}
	return nil
}

// measureRepository sets s.repositoryView and s.repositoryExtent. It must precede the restore of any mirror.
func (s *archiveSearch) measureRepository(ctx context.Context) {
	if s.newest.State != nil {
		s.repositoryView = s.newest.State.View()
	}
	if s.repositoryErr == nil && s.newest.UnusedFile == "" {
		s.repositoryExtent = archive.Extent{End: archive.GetEnd(s.newest.State.View()), IsUnconfirmed: s.newest.IsUnconfirmed}
	} else if s.repository != nil {
		ctx, cancel := context.WithTimeout(ctx, extentTimeout)
		defer cancel()
		s.repositoryExtent, _ = s.repository.FindExtent(ctx) // s.repositoryErr has the reason.
	}
}

// isRepositoryEndKnown reports whether the repository shows how far it was written, even if it cannot be restored.
func (s *archiveSearch) isRepositoryEndKnown() bool {
	return s.repositoryErr == nil || (s.repositoryExtent.End != archive.End{} && !s.repositoryExtent.IsUnconfirmed && !errors.Is(s.repositoryErr, archive.ErrRolledBack))
}

// checkLaterFiles fails with archive.ErrGap, or sets s.newest.UnusedFile, if a copy with a gap or damage reaches beyond s.newest.
func (s *archiveSearch) checkLaterFiles() error {
	latest, location := s.repositoryExtent, "the repository"
	for _, mirror := range s.listed {
		// The other mirrors of a running cluster keep growing.
		isCompared := !errors.Is(mirror.problem, ErrForked) && (!s.IsDrill || mirror.location == s.newest.mirror)
		if isCompared && mirror.extent.Latest.Compare(latest.Latest) > 0 {
			latest, location = mirror.extent, "mirror "+mirror.location
		}
	}
	end := archive.GetEnd(s.newest.State.View())
	if latest.Latest.Compare(end) <= 0 {
		if s.newest.mirror != "" {
			s.newest.UnusedFile = ""
		}
		return nil
	}
	if s.newest.UnusedFile = cmp.Or(s.newest.UnusedFile, latest.LatestFile); s.AllowsGap {
		return nil
	}
	return fmt.Errorf("%s has files up to sequence %d of incarnation %d, but no copy that was read is intact beyond sequence %d of incarnation %d: %w",
		location, latest.Latest.Sequence, latest.Latest.Incarnation, end.Sequence, end.Incarnation, archive.ErrGap)
}

// restoreCopy replaces s.newest with the state in source, unless that fails.
func (s *archiveSearch) restoreCopy(ctx context.Context, source *archive.Archive, mirror string, options archive.RestoreOptions) error {
	config, directory := s.RecoveryConfig, generateDirectoryName()
	config.RestoreOptions = options
	restored, err := restoreDatabase(ctx, config, source, filepath.Join(s.DataDirectory, directory), s.repositoryView)
	restored.directory, restored.mirror = directory, mirror
	if err == nil && restored.IsUnconfirmed && !s.AllowsRollback {
		err = archive.ErrRolledBack
	}
	if err == nil && (restored.hasDiverged || s.repositoryExtent.End.IsBeyondOrigin(restored.State.View())) {
		err, s.isForkAbandoned = ErrForked, restored.State.View().Archive.Conflict != ""
	}
	if err == nil {
		s.newest, restored = restored, s.newest
	}
	return errors.Join(err, restored.removeDirectory(config))
}

// listNamedLocations returns the mirrors that s.Mirrors and s.newest name.
func (s *archiveSearch) listNamedLocations() []string {
	locations := slices.Clone(s.Mirrors)
	if s.newest.State != nil && s.Endpoint != nil {
		for _, mirror := range s.newest.State.View().Archive.Mirrors.Nodes {
			locations = append(locations, mirror.Address)
		}
	}
	return locations
}

// listFallbackAddresses returns every storage node, unless s.newest suffices. A copy from before the first choice
// of mirrors does not, nor one without the repository, since other mirrors may have replaced those that it names.
func (s *archiveSearch) listFallbackAddresses() []string {
	if s.newest.State == nil || s.ListStorageAddresses == nil {
		return nil
	}
	view := s.newest.State.View()
	predatesMirrors := len(view.Archive.Mirrors.Nodes) == 0
	if _, err := s.checkRestored(s.newest.Restored); err == nil && s.checkMirrorMajority() == nil && !predatesMirrors && s.isRepositoryEndKnown() {
		return nil
	}
	return s.ListStorageAddresses(s.newest.controller.Document)
}

// listNewMirrors lists the mirrors at those of locations that are not in s.listed yet.
func (s *archiveSearch) listNewMirrors(ctx context.Context, locations []string) []*listedMirror {
	knownCount := len(s.listed)
	var listings sync.WaitGroup
	for _, location := range locations {
		if !slices.ContainsFunc(s.listed, func(known *listedMirror) bool { return known.location == location }) {
			mirror := &listedMirror{location: location, archive: archive.Archive{Cluster: s.Settings.ClusterID}}
			s.listed = append(s.listed, mirror)
			listings.Go(func() { mirror.problem = s.listMirror(ctx, mirror) })
		}
	}
	listings.Wait()
	return slices.Clone(s.listed[knownCount:])
}

func (s *archiveSearch) listMirror(ctx context.Context, mirror *listedMirror) (err error) {
	if filepath.IsAbs(mirror.location) {
		mirror.archive.Repository, err = repository.Open(mirror.location)
	} else {
		mirror.archive.Repository, err = mirrors.OpenForRecovery(ctx, s.Endpoint, mirror.location, s.SealStore)
	}
	if err != nil {
		return err
	}
	descriptor, err := mirrors.ReadDescriptor(ctx, mirror.archive.Repository)
	if mirror.node = descriptor.Node; err == nil {
		mirror.extent, err = mirror.archive.FindExtent(ctx)
	}
	return err
}

// restoreNewestMirror restores the first intact one of listed that is newer than s.newest.
func (s *archiveSearch) restoreNewestMirror(ctx context.Context, listed []*listedMirror) {
	// A mirror with a gap is valid up to it, but does not count toward a majority.
	options := s.RestoreOptions
	options.AllowsGap = true
	slices.SortStableFunc(listed, func(left, right *listedMirror) int { return right.extent.End.Compare(left.extent.End) })
	for _, mirror := range listed {
		end := mirror.extent.End
		if s.fork != nil && end.Incarnation == s.fork.extent.End.Incarnation {
			mirror.problem = ErrForked
		}
		if mirror.problem != nil {
			continue
		}
		if s.newest.State != nil && (end.Compare(archive.GetEnd(s.newest.State.View())) <= 0 || s.doesRepositoryFollow(ctx, end)) {
			return
		}
		if mirror.problem = s.restoreCopy(ctx, &mirror.archive, mirror.location, options); mirror.problem == nil {
			return
		} else if errors.Is(mirror.problem, ErrForked) {
			s.fork = mirror
		}
	}
}

// doesRepositoryFollow spares a drill a second restore if the repository soon reaches end.
func (s *archiveSearch) doesRepositoryFollow(ctx context.Context, end archive.End) bool {
	if !s.IsDrill || len(s.Mirrors) > 0 || s.newest.mirror != "" || s.newest.State.View().Archive.Mirrors.Generation < s.SealStore.GetMirrorGeneration() {
		return false
	}
	for startedAt := time.Now(); time.Since(startedAt) < drillLagTimeout && waitForEvent(ctx, segmentInterval/2, nil); {
		if current, err := s.repository.FindExtent(ctx); err == nil && current.End.Compare(end) >= 0 {
			return true
		}
	}
	return false
}

// checkRepositoryEnd fails if s.newest has recorded a later end of the repository than that has now.
func (s *archiveSearch) checkRepositoryEnd(ctx context.Context) error {
	extent, err := s.repository.FindExtent(ctx)
	end := extent.End
	if recorded := s.newest.State.View().Archive.Sequence; err == nil && end.Sequence < recorded && !s.AllowsRollback {
		return fmt.Errorf("it ends at sequence %d, but mirror %s shows that it held %d: %w", end.Sequence, s.newest.mirror, recorded, archive.ErrRolledBack)
	}
	return err
}

// checkMirrorMajority fails if s.newest may lack a creation that was acknowledged on the mirrors' account, or
// if only the mirrors can show where the archive ended.
func (s *archiveSearch) checkMirrorMajority() error {
	record, marked := &s.newest.State.View().Archive.Mirrors, s.SealStore.GetMirrorGeneration()
	if marked == firstMirrorsMark {
		marked = 0 // The recovered key service compares an outdated copy with the mirrors.
	}
	if (record.Generation > marked || (record.Generation == marked && !record.IsRequired)) && s.isRepositoryEndKnown() {
		return nil
	}
	if record.MayLag() && !s.isRepositoryEndKnown() {
		return fmt.Errorf("%w; changes were acknowledged while the mirrors lagged, so only the current repository may have them", ErrMirrorsMissing)
	}
	readCount := s.countIntactMirrors()
	if record.Generation < marked {
		return fmt.Errorf("%w; no copy that was read has mirror generation %d, which the seal store has recorded, "+
			"so the current repository or newer mirrors may have changes that they lack", ErrMirrorsMissing, marked)
	} else if readCount < record.Majority() {
		return fmt.Errorf("%w; %d of %d were read", ErrMirrorsMissing, readCount, len(record.Nodes))
	}
	return nil
}

// countIntactMirrors returns how many of the mirrors that s.newest names were listed without a gap.
func (s *archiveSearch) countIntactMirrors() (readCount int) {
	for _, node := range listMirrorNodes(s.newest.State.View().Archive.Mirrors.MirrorPlan) {
		if slices.ContainsFunc(s.listed, func(mirror *listedMirror) bool {
			return mirror.node == node && mirror.problem == nil && !mirror.extent.HasGap()
		}) {
			readCount++
		}
	}
	return readCount
}

// needsMirrorComparison reports whether unread mirrors may be ahead of s.newest, and no option has accepted that loss.
func (s *archiveSearch) needsMirrorComparison() bool {
	view := s.newest.State.View()
	isLossAccepted := s.AllowsMissingMirrors || s.newest.UnusedFile != "" || s.newest.IsUnconfirmed || s.fork != nil
	return !isLossAccepted && s.countIntactMirrors() < view.Archive.Mirrors.Majority()
}

// appendProblems adds to err why the named mirrors were not used.
func (s *archiveSearch) appendProblems(err error) error {
	var problems strings.Builder
	named := s.listNamedLocations()
	for _, mirror := range s.listed {
		if !slices.Contains(named, mirror.location) && mirror.node == 0 {
			continue
		}
		if mirror.problem != nil {
			fmt.Fprintf(&problems, "; mirror %s: %v", mirror.location, mirror.problem)
		} else if mirror.extent.HasGap() {
			fmt.Fprintf(&problems, "; mirror %s has a gap", mirror.location)
		}
	}
	return fmt.Errorf("%w%s", err, problems.String())
}
