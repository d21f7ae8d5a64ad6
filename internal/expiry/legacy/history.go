// Package legacy keeps what release 0.5.0 has hidden from coming back. That release treated a version as
// absent from its expiry time on, without deleting it, and kept replaced rules to decide which times had passed.
//
// It concerns only records without storageapi.Expiry.IsHint, and clusters below wire.ClusterVersion5. A release
// that requires a completed sweep at that version can delete it.
//
// At cluster version 5, one sweep deletes the hidden versions, and converts the stored times of the others. Until
// then:
//
//   - Below that version, a change of the rules gets 503 if 64 generations are stored and 30 of them are still being
//     applied. The removal of all rules is never refused.
//   - While defaults that were changed around the upgrade are being swept, a restore first expires the hidden
//     versions of its users, for up to 5 s. If that does not suffice, and for a dry run or a restore of a range with
//     more than 2,000 users, it fails if it skips an object that may be hidden.
package legacy

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
)

// maxGenerationCount bounds a history below wire.ClusterVersion5.
const maxGenerationCount = 64

// Settings are the parts of a configuration that decide expiry.
type Settings struct {
	// Versioning is empty, "Enabled" or "Suspended".
	Versioning string        `json:"versioning,omitempty"`
	Lifecycle  []expiry.Rule `json:"lifecycle,omitempty"`
}

// ReplacedSettings holds, by generation, the settings that ended before a pass had stored their times in every record.
type ReplacedSettings map[int64]Settings

// HasRules reports whether any of the settings has a lifecycle rule.
func (s ReplacedSettings) HasRules() bool {
	for _, settings := range s {
		if len(settings.Lifecycle) > 0 {
			return true
		}
	}
	return false
}

// History is that of a bucket's rules, or of the defaults.
type History struct {
	Generations storageapi.RuleHistory
	Replaced    ReplacedSettings
	// FrozenCount, unless zero, is the length that Generations had after the first change at wire.ClusterVersion5.
	// That change ends the last rules by which a version can have been hidden, so later ones need no record.
	FrozenCount int
}

// AddGeneration returns the history after a change at now. unapplied, unless nil,
// are the settings that end, if some records may lack their times.
func (h History) AddGeneration(now time.Time, unapplied *Settings, version wire.ClusterVersion) History {
	previous := h.Generations.GetGeneration()
	generation := max(now.UnixMilli(), previous+1)
	if h.FrozenCount > 0 {
		h.Generations = append(slices.Clone(h.Generations[:min(h.FrozenCount, len(h.Generations))]), generation)
		return h
	}
	kept := slices.Clone(h.Generations)
	if len(kept) == 0 {
		kept = storageapi.RuleHistory{0}
	}
	if version >= wire.ClusterVersion5 {
		h.FrozenCount = len(kept) + 1
	} else {
		kept = kept[max(len(kept)+1-maxGenerationCount, 0):]
	}
	kept = append(kept, generation)
	h.Generations = kept
	if unapplied != nil {
		replaced := ReplacedSettings{previous: *unapplied}
		maps.Copy(replaced, h.Replaced)
		maps.DeleteFunc(replaced, func(generation int64, _ Settings) bool { return generation < kept[0] })
		h.Replaced = replaced
	}
	return h
}

// CanChange reports whether a change from previous to next keeps every generation that records still name.
// The removal of all rules always has room, so that a wrong rule can be stopped.
func (h History) CanChange(previous, next []expiry.Rule, version wire.ClusterVersion) bool {
	const addedCount = 2
	isRemoval := len(previous) > 0 && len(next) == 0
	return version >= wire.ClusterVersion5 || h.FrozenCount > 0 || isRemoval ||
		len(h.Generations)+addedCount <= maxGenerationCount || len(h.Replaced)+addedCount < maxGenerationCount/2
}

// period is the last of generations, which ended at endMillis.
type period struct {
	Settings
	generations storageapi.RuleHistory
	endMillis   int64
}

const notEnded = math.MaxInt64

// listPeriods yields the replaced settings in order, and then current.
func (h History) listPeriods(current Settings) iter.Seq[period] {
	return func(yield func(period) bool) {
		for index := 0; index < len(h.Generations)-1 && len(h.Replaced) > 0; index++ {
			settings, isKept := h.Replaced[h.Generations[index]]
			if isKept && !yield(period{settings, h.Generations[:index+1], h.Generations[index+1]}) {
				return
			}
		}
		yield(period{current, h.Generations, notEnded})
	}
}
