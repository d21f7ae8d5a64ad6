package storageapi

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// MethodFetchDefaultsGeneration has an empty request. The storage node asks the controller for the generation of the
// default lifecycle rules, and returns it as a uvarint. Only gateways of release 0.5.0 call it.
const MethodFetchDefaultsGeneration = wire.AgentMethodBase + 34

// maxPropagationSeconds bounds how long a node that serves requests can be unaware of
// a generation. An older one that it does not know was lost in a recovery.
const maxPropagationSeconds = 60

// PostponeNewGeneration returns h, in which a generation after those of previous starts no earlier than the second of now.
// That prolongs the previous rules, so it ignores a delay of over wire.MaxClockOffset, which suggests a wrong clock.
func (h RuleHistory) PostponeNewGeneration(previous RuleHistory, now time.Time) RuleHistory {
	delay := time.Duration(now.Unix()-GetGenerationTime(h.GetGeneration())) * time.Second
	if h.GetGeneration() <= previous.GetGeneration() || delay <= 0 || delay > wire.MaxClockOffset {
		return h
	}
	return append(slices.Clone(h[:len(h)-1]), now.UnixMilli())
}

// getLegacySupersededAt returns when the rules that expiry names were replaced, or NotSuperseded.
func (h RuleHistories) getLegacySupersededAt(expiry *Expiry, now int64) int64 {
	supersededAt := h.Bucket.getSupersededAt(expiry.BucketGeneration, now)
	if expiry.Source == SourceBucketRules {
		return supersededAt
	}
	return min(supersededAt, h.Defaults.getSupersededAt(expiry.DefaultsGeneration, now))
}

// getSupersededAt returns the start of generation if that is unknown, so that no later time holds.
func (h RuleHistory) getSupersededAt(generation, now int64) int64 {
	current := h.GetGeneration()
	if generation == current || generation > current && now < GetGenerationTime(generation)+maxPropagationSeconds {
		return NotSuperseded
	}
	if index, isKnown := slices.BinarySearch(h, generation); isKnown {
		return GetGenerationTime(h[index+1])
	}
	return GetGenerationTime(generation)
}
