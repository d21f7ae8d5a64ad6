package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Without a budget in the policy, each day's rolling verifications read 1/defaultVerifyDayCount
// of the repository, and at least minDefaultVerifyBytes. Those of a bucket compare that part with the checksums
// that it stores, and read only a sample of 1/defaultSampleDivisor of that.
const (
	defaultVerifyDayCount = 30
	defaultSampleDivisor  = 100
	minDefaultVerifyBytes = 64 << 30
)

func (r *jobRun) verifyBackups(ctx context.Context) error {
	err := r.runWhileSaving(ctx, r.saveState, func() error {
		if r.job.Request.Rolling {
			return r.verifyNextRange(ctx)
		}
		stored, err := r.findBackup(ctx, r.job.Request.BackupID)
		if err != nil {
			return err
		}
		r.updateState(func() { r.addDamage(stored.damage, nil) })
		return r.verifyRanges(ctx, stored.Manifest, []wire.Range{{}})
	})
	if ranges := r.state.Result.IncompleteRanges; len(ranges) > 0 && !r.job.Request.Rolling {
		err = errors.Join(err, fmt.Errorf("the backup has versions without their chunks, which `shredstore damage list` names while they exist; "+
			"a restore of an earlier backup with --range %s may repair them: %w", strings.Join(ranges, ","), wire.ErrCorrupt))
	}
	return errors.Join(err, r.getDamageError())
}

// verifyRanges checks the files of manifest that hold the users of ranges.
func (r *jobRun) verifyRanges(ctx context.Context, manifest *Manifest, ranges []wire.Range) error {
	if manifest.IsFormat1() {
		return r.verifyChains(ctx, manifest, ranges)
	}
	selected := *manifest
	selected.Entries = layers.ClipEntries(manifest.Entries, wire.JoinRanges(ranges...)...)
	var extents []wire.Range
	for _, entry := range selected.Entries {
		extents = append(extents, entry.Extent)
	}
	manifests := []*Manifest{&selected}
	return r.runRepositoryPhase(ctx, phaseVerify, newInspections(TaskVerifyFiles, manifests, countPrefixDigits(manifests), wire.JoinRanges(extents...)))
}

// computeVerifyBudget returns the bytes that a rolling verification may read. The policy's budget is that of
// a day. A scheduled verification follows each backup, so it gets the share of one backup interval.
func (r *jobRun) computeVerifyBudget(totalBytes int64) float64 {
	defaultBytes := totalBytes / defaultVerifyDayCount
	if r.usesStoredChecksums() {
		defaultBytes /= defaultSampleDivisor
	}
	return float64(cmp.Or(r.policy.BackupVerifyBytes, max(defaultBytes, minDefaultVerifyBytes))) * r.getShareOfDay()
}

func (r *jobRun) getShareOfDay() float64 {
	if !r.job.isScheduled() || r.policy.BackupIntervalSeconds == 0 {
		return 1
	}
	return float64(r.policy.BackupIntervalSeconds) / (24 * time.Hour).Seconds()
}

func (r *jobRun) usesStoredChecksums() bool {
	return !repository.IsDirectory(r.Location) && r.Cluster.GetClusterVersion() >= wire.ClusterVersion5
}

// verifyNextRange checks the files of every backup of format 2 for as many users after
// the job's cursor as the budget allows. Storage IDs are uniform, so their share of the
// IDs estimates their share of the bytes.
func (r *jobRun) verifyNextRange(ctx context.Context) error {
	backups, err := r.readAllBackups(ctx, r.job.CreateIDs...)
	if err != nil {
		return err
	}
	var manifests []*Manifest
	for _, stored := range slices.Backward(backups) {
		r.updateState(func() { r.addDamage(stored.damage, nil) })
		if err = errors.Join(err, stored.err); stored.err == nil && !stored.IsFormat1() {
			manifests = append(manifests, stored.Manifest)
		}
	}
	if len(manifests) == 0 {
		return err
	}
	totalBytes := max(manifests[len(manifests)-1].TotalBytes, 1)
	for _, manifest := range manifests[:len(manifests)-1] {
		totalBytes += manifest.WrittenBytes
	}
	readFraction, digitCount := min(r.computeVerifyBudget(totalBytes)/float64(totalBytes), 1), countPrefixDigits(manifests)
	fraction := readFraction
	if r.usesStoredChecksums() {
		fraction = max(fraction, min(r.getShareOfDay()/defaultVerifyDayCount, 1))
	}
	const minTaskCount = 16
	for digitCount < layers.MaxPrefixDigits && fraction*float64(countPrefixes(digitCount)) < minTaskCount {
		digitCount++
	}
	prefixCount, cursorsPerPrefix := countPrefixes(digitCount), countPrefixes(layers.MaxPrefixDigits-digitCount)
	first := r.job.VerifyCursor / cursorsPerPrefix
	end := first + max(1, int(math.Floor(fraction*float64(prefixCount))))
	var ranges []wire.Range
	for value := first; value < end; value++ {
		ranges = append(ranges, layers.Prefix{Value: value % prefixCount, DigitCount: digitCount}.GetRange())
	}
	tasks := newInspections(TaskVerifyFiles, manifests, digitCount, wire.JoinRanges(ranges...))
	for index := 0; index < len(tasks) && readFraction < fraction; index++ {
		tasks[index].Inspection.SampleFraction = readFraction / fraction
	}
	if err := r.runRepositoryPhase(ctx, phaseVerify, tasks); err != nil {
		return err
	}
	r.outcome.VerifyCursor = new(end % prefixCount * cursorsPerPrefix)
	return err
}
