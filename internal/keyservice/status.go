package keyservice

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// archiveBarrierTimeout ends one attempt of the client, so that the error that it
// reports says why the archive is behind.
const archiveBarrierTimeout = 5 * time.Second

const (
	// termStartupTimeout is below the controller's timeout for the status.
	termStartupTimeout      = 2 * time.Second
	termStartupPollInterval = 20 * time.Millisecond
)

// getStatus first gives a new term time to open the root, check the archive and hear from the
// members. That it has not done so yet says nothing about them.
func (c leaderCall) getStatus(request keyapi.StatusRequest) (keyapi.Status, error) {
	for {
		status := c.buildStatus()
		isArchiveKnown := !status.Archive.Enabled || status.Archive.Recoverable || status.Archive.LastError != ""
		if request.IsImmediate || (status.RootOpen && isArchiveKnown) || time.Since(c.electedAt) >= termStartupTimeout {
			return status, nil
		}
		if wait.Sleep(c.ctx, termStartupPollInterval) != nil {
			return keyapi.Status{}, driver.ErrNotServing
		}
	}
}

func (c leaderCall) waitUntilArchived(struct{}) (keyapi.ArchivedUsers, error) {
	view := c.state.View()
	if !c.archiver.waitForSequence(c.ctx, view.Mark.Sequence, archiveBarrierTimeout) {
		return keyapi.ArchivedUsers{}, fmt.Errorf("the key archive is %w: %+v", wire.ErrUnavailable, c.archiver.getStatus(view))
	}
	return keyapi.ArchivedUsers{ListingChunkCount: new(view.ListingChunkCount)}, nil
}

// buildStatus reads only memory.
func (t *term) buildStatus() keyapi.Status {
	view, group := t.state.View(), t.logic.GetGroupStatus()
	oldestAge, blocker := t.logic.DescribeOldestErasure()
	status := keyapi.Status{
		ClusterVersion:        view.Version,
		Leader:                t.Name,
		Incarnation:           view.Incarnation,
		HasLegacyTokens:       view.Credentials.HasLegacyTokens(),
		Epoch:                 view.Epoch,
		TreeDepth:             t.state.Tree().Shape().GetFractionalDepth(),
		RootOpen:              group.IsRootOpen,
		ShareThreshold:        view.Majority(),
		UserCount:             view.UserCount,
		ReceiptCount:          view.ReceiptCount,
		PendingErasureCount:   view.RequestCount - view.ReceiptCount,
		OldestPendingSeconds:  max(oldestAge, 0).Seconds(),
		OldestPendingBlocker:  blocker,
		ScheduledErasureCount: view.Schedules.ScheduledCount,
		HoldCount:             view.Schedules.HeldCount,
		GatewayCount:          len(view.Leases),
		Archive:               t.archiver.getStatus(view),
		WaitingNodes:          t.logic.Members.ListWaitingNodes(),
		WipingActive:          keymem.IsWipingActive(),
	}
	for _, token := range view.Credentials.Tokens {
		if token.ExpiresAt.IsZero() {
			status.NonExpiringTokenCount++
		}
	}
	clusterInterval := t.logic.GetClusterInterval()
	status.ClusterTime = clusterInterval.Estimate
	if view.Version >= wire.ClusterVersion5 {
		status.ClusterInterval = clusterInterval
	}
	if replacement := view.Replacement; replacement != nil {
		status.Replacement = fmt.Sprintf("%s replaces %s once a majority approves",
			view.Members[replacement.MemberIndex].Signer.Name, replacement.Outgoing.Signer.Name)
	}
	abandoned, lagging := view.ListAbandonedSigners(), t.group.GetStatus().Lagging
	for _, member := range view.Members {
		health := t.logic.Members.GetHealth(&member)
		if health.HasFormerCopy {
			abandoned = append(abandoned, member.Signer)
		}
		clockErr := wire.CheckClockOffset(t.logic.Members.GetClockOffset(view, &member))
		if clockErr != nil && health.Problem == "" {
			health.Problem = clockErr.Error()
		}
		isCatchingUp := health.IsCatchingUp || (health.IsReachable && slices.Contains(lagging, member.Replica))
		status.Members = append(status.Members, keyapi.MemberStatus{
			Name:            member.Signer.Name,
			Node:            member.Node,
			Address:         member.Address,
			SealStoreType:   string(member.Signer.SealStore),
			Reachable:       health.IsReachable,
			Voter:           group.IsFullVoter(view, member.Replica),
			HasShare:        health.HasShare && !isCatchingUp,
			ActualStoreType: string(health.ActualStoreType),
			IsCatchingUp:    isCatchingUp,
			IsUnconfirmed:   member.IsUnconfirmed,
			HasWrongClock:   clockErr != nil,
			Problem:         health.Problem,
		})
	}
	for _, signer := range abandoned {
		status.AbandonedStores = append(status.AbandonedStores, keyapi.AbandonedStore{
			Name: signer.Name, SealStoreType: string(signer.SealStore), SigningKey: hex.EncodeToString(signer.PublicKey[:]),
		})
	}
	return status
}
