package legacy

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
)

// State is what release 0.5.0 consulted beside a bucket's current rules.
type State struct {
	Bucket, Defaults History
	// DefaultRules are the current defaults, even if the bucket has rules of its own.
	DefaultRules []expiry.Rule
	// IsApplyingRules means that no pass has followed the last change of the bucket's settings.
	IsApplyingRules bool
}

// GetHistories returns the generations of the bucket and of the defaults.
func (s State) GetHistories() storageapi.RuleHistories {
	return storageapi.RuleHistories{Bucket: s.Bucket.Generations, Defaults: s.Defaults.Generations}
}

// AppliesTo reports whether release 0.5.0 may have hidden a version that has the expiry stored.
func (s *State) AppliesTo(stored *storageapi.Expiry) bool {
	return !stored.IsHint && (*stored != storageapi.Expiry{} || s.IsApplyingRules && s.Bucket.Replaced.HasRules())
}

// AdjustSchedule returns the schedule of a version to which s applies, given the one by the current rules.
// It has the times of release 0.5.0, which evaluated the version by each generation that it had missed, in order.
func (s State) AdjustSchedule(
	schedule expiry.Schedule, current expiry.Rules, version envelope.Record, kind envelope.Kind, stored storageapi.Expiry, now int64,
) expiry.Schedule {
	times, histories := stored, s.GetHistories()
	evaluateBy := func(rules *expiry.Rules) {
		times.ClearTimesAfter(histories.GetSupersededAt(&times, now))
		times.Source, times.SupersededAt = rules.Source, 0
		times.BucketGeneration, times.DefaultsGeneration = rules.BucketGeneration, rules.DefaultsGeneration
		rules.CompleteTimes(&version, kind, &times, storageapi.GetGenerationTime(getStartMillis(rules)))
	}
	hasNoExpiry := stored == storageapi.Expiry{}
	if hasNoExpiry || histories.GetSupersededAt(&stored, now) != storageapi.NotSuperseded {
		for _, earlier := range s.listEarlierRules(&current) {
			// A gateway with outdated defaults names a generation whose successors may have ended before its change.
			isUnchanged := hasNoExpiry || cmp.Or(stored.ChangedAtMillis, version.ModifiedMillis) < earlier.endMillis
			// Rules that had ended before a backup must not supersede the times that its restore has kept.
			followsBackup := times.SupersededAt <= storageapi.GetGenerationTime(earlier.endMillis)
			if earlier.isNewerThan(&times) && isUnchanged && followsBackup {
				evaluateBy(&earlier.Rules)
			}
		}
		evaluateBy(&current)
	}
	if !times.HasTimes() {
		return schedule
	}
	times.Source, times.BucketGeneration, times.DefaultsGeneration = schedule.Source, schedule.BucketGeneration, schedule.DefaultsGeneration
	schedule.Expiry = expiry.ConvertToHint(times, kind == envelope.KindCurrent && version.DeleteMarker)
	schedule.DueAt = storageapi.FindNextTime(0, schedule.DueAt, times.GetFirstTime())
	// A time that an earlier generation gave has passed, even if the cluster time that this node knows has not reached it.
	if isEarlierTime := times.GetFirstTime() < storageapi.GetGenerationTime(getStartMillis(&current)); isEarlierTime {
		schedule.DueAt = storageapi.DueAtOnce
	}
	return schedule
}

// DependsOnTags is expiry.Rules.DependsOnTags for the rules that preceded current.
func (s State) DependsOnTags(current expiry.Rules, version envelope.Summary) bool {
	return slices.ContainsFunc(s.listEarlierRules(&current), func(earlier earlierRules) bool { return earlier.DependsOnTags(&version) })
}

// ConvertHint returns what a cluster at version stores for hint. Below wire.ClusterVersion5 the time of a delete marker
// is left to the sweep at that version, because earlier releases would remove the marker above an older version.
func ConvertHint(hint storageapi.Expiry, version wire.ClusterVersion) storageapi.Expiry {
	if version >= wire.ClusterVersion5 {
		return hint
	}
	if hint.IsMarker {
		hint.At = 0
	}
	hint.IsHint, hint.IsMarker = false, false
	return hint
}

// earlierRules were in effect for a bucket until the Unix time endMillis.
type earlierRules struct {
	expiry.Rules
	endMillis int64
}

func getStartMillis(rules *expiry.Rules) int64 {
	return max(rules.BucketGeneration, rules.DefaultsGeneration)
}

// isNewerThan reports whether the rules came after those that times names. A restored record has been
// evaluated by none, and its NotBefore protects it from those that ended before the restore.
func (e *earlierRules) isNewerThan(times *storageapi.Expiry) bool {
	if *times == (storageapi.Expiry{}) {
		return e.Source == storageapi.SourceBucketRules // The defaults did not apply to a version without an expiry.
	}
	order := cmp.Or(cmp.Compare(e.BucketGeneration, times.BucketGeneration), cmp.Compare(e.DefaultsGeneration, times.DefaultsGeneration))
	return times.SupersededAt != 0 || order > 0
}

// listEarlierRules returns the kept rules that were in effect for the bucket before current, in order.
func (s State) listEarlierRules(current *expiry.Rules) (list []earlierRules) {
	var own Settings
	if current.Source == storageapi.SourceBucketRules {
		own.Lifecycle = current.Lifecycle
	}
	for bucket := range s.Bucket.listPeriods(own) {
		rules := expiry.Rules{Versioning: current.Versioning, NoncurrentDays: current.NoncurrentDays, BucketGeneration: bucket.generations.GetGeneration()}
		if bucket.endMillis != notEnded {
			rules.Versioning = parseVersioning(bucket.Versioning)
		}
		if len(bucket.Lifecycle) > 0 {
			rules.Lifecycle, rules.Source = bucket.Lifecycle, storageapi.SourceBucketRules
			list = append(list, earlierRules{rules, bucket.endMillis})
			continue
		}
		for defaults := range s.Defaults.listPeriods(Settings{Lifecycle: s.DefaultRules}) {
			rules.Lifecycle, rules.Source, rules.DefaultsGeneration = defaults.Lifecycle, storageapi.SourceDefaultRules, defaults.generations.GetGeneration()
			if endMillis := min(bucket.endMillis, defaults.endMillis); getStartMillis(&rules) < endMillis {
				list = append(list, earlierRules{rules, endMillis})
			}
		}
	}
	return slices.DeleteFunc(list, func(rules earlierRules) bool { return rules.endMillis == notEnded })
}

func parseVersioning(status string) expiry.Versioning {
	switch status {
	case "Enabled":
		return expiry.VersioningEnabled
	case "Suspended":
		return expiry.VersioningSuspended
	}
	return expiry.VersioningOff
}
