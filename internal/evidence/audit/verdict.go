package audit

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/offline"
)

// epochAttempt is the outcome of trying every seal store on one epoch.
type epochAttempt struct {
	offline.Epoch
	// openedMembers are the members whose shares a seal store opened.
	openedMembers []wire.NodeID
	isRecovered   bool
}

// coverage describes how far the given seal stores account for a cluster's roots.
type coverage struct {
	// hasUnaccountedRoot means that a seal store that is missing, or newer than the
	// given copy, could complete the shares of a root that was not recovered.
	hasUnaccountedRoot bool
	// lastDestroyedEpoch is the newest epoch whose root no seal store can open again.
	lastDestroyedEpoch uint64
	threshold          int
}

// assessCoverage counts a share as destroyed only if a store of its member opens a
// later epoch, which proves that the store has moved on from the share's seal key.
func assessCoverage(attempts []epochAttempt) (result coverage) {
	lastOpenedEpochs := map[wire.NodeID]uint64{}
	for _, attempt := range attempts {
		for _, member := range attempt.openedMembers {
			lastOpenedEpochs[member] = max(lastOpenedEpochs[member], attempt.Number)
		}
	}
	for _, attempt := range attempts {
		result.threshold = attempt.Root.Threshold()
		survivingCount := 0
		for _, share := range attempt.Root.Shares {
			if slices.Contains(attempt.openedMembers, share.Member) || lastOpenedEpochs[share.Member] <= attempt.Number {
				survivingCount++
			}
		}
		if survivingCount < result.threshold {
			result.lastDestroyedEpoch = max(result.lastDestroyedEpoch, attempt.Number)
		} else if !attempt.isRecovered {
			result.hasUnaccountedRoot = true
		}
	}
	return result
}

// isRemovalSealed reports whether the files show that the roots from before a
// removal are destroyed. Otherwise one of them may merely be absent from the files.
func (c coverage) isRemovalSealed(erasure offline.Erasure, storeKeys [][]seal.KeyInfo) bool {
	if erasure.RemovalEpoch != 0 && c.lastDestroyedEpoch+1 >= erasure.RemovalEpoch {
		return true
	}
	// The log that held the epochs is truncated, but each seal key names the size of
	// the receipt log at which it was generated. Copies of a store count once.
	olderKeys, newerStores := map[seal.KeyID]bool{}, map[seal.KeyID]bool{}
	for _, keys := range storeKeys {
		isOlder := func(key seal.KeyInfo) bool { return key.Checkpoint.Size <= erasure.RemovalIndex }
		if index := slices.IndexFunc(keys, isOlder); index >= 0 {
			olderKeys[keys[index].PublicKey.ID()] = true
		} else {
			newerStores[keys[0].PublicKey.ID()] = true
		}
	}
	return erasure.RemovalIndex != 0 && len(newerStores) >= c.threshold && len(olderKeys) < c.threshold
}

func (r *Recovery) decideVerdict(userID string, evidence Evidence) UserReport {
	report := UserReport{User: userID, Verdict: VerdictInconclusive, KeyRecovered: len(evidence.Keys) > 0}
	switch {
	case report.KeyRecovered:
		report.Verdict = VerdictRecovered
	case len(r.Roots) == 0:
		report.Reason = "no root was recovered; that needs an epoch and a majority of the seal stores that it is encrypted to"
	case evidence.cluster == nil:
		report.Reason = "no wrapped key of the user was found; add a key directory or archive from before the erasure"
	case evidence.erasure == nil:
		report.Reason = "no tombstone of the user was found, so the user may be live and the files incomplete or outdated"
	case !evidence.cluster.hasLiveUser:
		report.Reason = "no live user's key was recovered, so the files may be incomplete"
	case r.hasDamagedKeyFile:
		report.Reason = "a file that could hold the key is damaged; see damaged_files"
	case evidence.cluster.hasUnaccountedRoot:
		report.Reason = "a seal store that is missing or outdated could open another root; add the current store of every key node"
	case !evidence.cluster.isRemovalSealed(*evidence.erasure, r.storeKeys):
		report.Reason = "the files do not show that the roots from before the removal are destroyed; the erasure may be pending"
	default:
		report.Verdict = VerdictErased
	}
	return report
}
