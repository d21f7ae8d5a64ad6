package state

import (
	"cmp"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

func (a *Applier) setDefaultsGeneration(generation int64) storageapi.Status {
	state := a.transaction.GetState()
	if generation < state.DefaultsGeneration {
		return storageapi.StatusDefaultsDiffer
	}
	state.DefaultsGeneration = generation
	return storageapi.StatusOK
}

// suspendOutdatedRules keeps the config's stamps, and does not count as a write of user.
func (a *Applier) suspendOutdatedRules(user wire.StorageID, generation int64, revision uint64) error {
	if a.transaction.GetUser(user).IsFenced() {
		return nil
	}
	value, stamps, err := a.transaction.GetConfigWithStamps(user)
	// A config that a damaged backup has lost must keep failing requests.
	isLost := len(value) == 0 && a.transaction.GetState().Fill.LostSpans.Overlaps(storageapi.NewConfigSpan(user))
	config := export.ParseConfigValue(value)
	if err != nil || isLost || !config.LacksRules(generation) {
		return err
	}
	config.SuspendOutdatedRules(generation)
	if a.transaction.SetConfig(user, revision, config.Encode()); len(value) > 0 {
		a.transaction.SetConfigStamps(user, revision, stamps)
	}
	return nil
}

// isExpiryAfterLoss reports whether the command is a gateway's expiry in a re-created or recovered partition.
// Unlike the leader, a gateway cannot wait until the restore has ended, because a client's read depends on it.
func (a *Applier) isExpiryAfterLoss() bool {
	return a.decoder.Command.IsExpiry && a.transaction.GetState().Incarnation != 0
}

// mayBeNeededByRestore reports whether the user's hold may still be reapplied, or an earlier replica may refer to the chunks of entry.
func (a *Applier) mayBeNeededByRestore(entry *engine.Entry) bool {
	fill := &a.transaction.GetState().Fill
	return fill.IsActive || fill.IsRecovering || len(entry.Blobs) > 0
}

// mayExpiryBeUndone reports whether the command expires entry by rules that a replica which returns later may have replaced.
func (a *Applier) mayExpiryBeUndone(user wire.StorageID, entry *engine.Entry) (bool, error) {
	if !a.isExpiryAfterLoss() {
		return false, nil
	}
	config, _, err := a.transaction.GetConfigWithStamps(user)
	return HadGracePeriod(&entry.Expiry, config), err
}

// HadGracePeriod reports whether a restore or a merge has postponed expiry, or all expiries of the bucket with config.
func HadGracePeriod(expiry *storageapi.Expiry, config []byte) bool {
	return expiry.NotBefore != 0 || export.ParseConfigValue(config).GraceEnd != 0
}

// applyExpiryChange applies storageapi.OperationSetExpiry and storageapi.OperationDropValue.
func (a *Applier) applyExpiryChange(user wire.StorageID, mutation *storageapi.Mutation, payloadRevision int64, revision uint64) error {
	entry, err := a.transaction.Get(user, mutation.Key)
	if err != nil || entry.Revision == 0 {
		return err
	}
	// Below wire.ClusterVersion4 no commit is internal. A replacing incarnation is at least at wire.ClusterVersion3.
	if state := a.transaction.GetState(); payloadRevision == 0 && (state.Incarnation != 0 || state.HasStamps()) {
		payloadRevision = cmp.Or(entry.Expiry.PayloadRevision, int64(entry.Revision))
	}
	entry.Revision, entry.Expiry.PayloadRevision = revision, payloadRevision
	if mutation.Operation == storageapi.OperationSetExpiry {
		hasNoValue, isAnnounced := entry.Expiry.HasNoValue, mutation.Expiry.IsAnnounced && mutation.Expiry.MarkerAt == entry.Expiry.MarkerAt
		entry.Expiry = mutation.Expiry
		entry.Expiry.HasNoValue, entry.Expiry.IsAnnounced, entry.Expiry.PayloadRevision = hasNoValue, isAnnounced, payloadRevision
		a.transaction.Put(user, mutation.Key, &entry)
		return nil
	}
	entry.Pointer.ValueLength, entry.Pointer.ValueChecksum = 0, 0
	entry.Blobs, entry.Expiry.HasNoValue = nil, true
	return a.replaceRecord(user, mutation.Key, &entry)
}
