package returned

import (
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// adjustExpiry makes the version that put stores expire by the partition's rules, whose passes have not visited it. If the
// replica's rules were not merged, or a missing replica may have newer ones, the version gets export.RestoreGracePeriod,
// in which a client can set them again or that replica can return.
func (m *Merge) adjustExpiry(user wire.StorageID, put *storageapi.Mutation) {
	stored, now := put.Expiry, m.startTime.Unix()
	stored.PayloadRevision = 0
	fixed := stored.GetFixedTimes()
	isHiddenByLegacyRelease := !stored.IsHint && stored.SupersededAt == 0 && storageapi.HasPassed(stored.GetFirstTime(), now)
	if put.Operation != storageapi.OperationPut || storageapi.IsUploadKey(put.Key) || fixed.HasTimes() || fixed.HasNoValue || isHiddenByLegacyRelease {
		return
	}
	if _, lacksRules := m.usersWithUnmergedRules.Load(user); lacksRules || m.mayLackNewerRules() {
		stored.NotBefore = m.getGraceEnd()
	} else if stored != (storageapi.Expiry{}) {
		return // A hint names its rules, and is void under any others.
	}
	// A gateway evaluates a void hint, whereas an empty Expiry means that no rule selects the version.
	put.Expiry = storageapi.Expiry{
		IsHint: true, SupersededAt: now, NotBefore: stored.NotBefore, ChangedAtMillis: stored.ChangedAtMillis, PayloadRevision: put.Expiry.PayloadRevision,
	}
}

// mayLackNewerRules reports whether a replica that has not been merged may have replaced the rules of m.Replica.
// A majority proves the rules of its own incarnation only.
func (m *Merge) mayLackNewerRules() bool { return !m.IsNewestOfMajority || m.PrecedesLostIncarnation }

// getGraceEnd returns the Unix time at which an export.RestoreGracePeriod ends that begins now.
func (m *Merge) getGraceEnd() int64 {
	// The cluster time follows a step of all clocks only after seconds, so the local clock may be the later one.
	return max(m.startTime.Unix(), m.Storage.GetClock().Now().Unix()) + int64(export.RestoreGracePeriod.Seconds())
}
