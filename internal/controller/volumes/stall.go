package volumes

import (
	"fmt"
	"time"
)

const (
	// A move is cancelled once its destination has reported no change for stallTimeout, plus the
	// time that it may need to read back what it has copied.
	stallTimeout            = 30 * time.Second
	minVerifyBytesPerSecond = 4 << 20
	// stallPenaltyDuration is how long the destination is then a last resort, and named in the status.
	stallPenaltyDuration = 10 * time.Minute
)

// moveProgress says that the incoming replica of generation has had digest since changedAt.
type moveProgress struct {
	generation, digest uint64
	changedAt          time.Time
}

// detectStall reports whether the move of v to replica, on destination, has stopped, and then records why.
func (p *planner) detectStall(v *volumeModel, destination *diskModel, replica *reportedReplica) bool {
	progress := &v.track.move
	// No other destination could do more than wait for the members that are down.
	isWaitingForMembers := v.hasSyncedWithLive(replica) || (v.live == 0 && len(v.unassignedReplicas) == 0)
	if progress.generation != v.Generation || progress.digest != replica.Digest || isWaitingForMembers {
		*progress = moveProgress{generation: v.Generation, digest: replica.Digest, changedAt: p.now}
	}
	unverifiedBytes := int64(replica.StoredBytes)
	if replica.IsLoading {
		unverifiedBytes = v.bytes
	}
	stallTime := p.now.Sub(progress.changedAt)
	if stallTime <= stallTimeout+time.Duration(unverifiedBytes/minVerifyBytesPerSecond)*time.Second {
		return false
	}
	track := destination.track
	track.stalledAt = p.now
	track.stallReason = fmt.Sprintf("the move of volume %s to this disk was cancelled after %s without progress, at %d of %d bytes",
		v.ID, stallTime.Round(time.Second), replica.StoredBytes, v.bytes)
	if track.report.CopyProblem != "" {
		track.stallReason += ": " + track.report.CopyProblem
	}
	return true
}

func (m *model) isReliableDestination(disk *diskModel) bool {
	return disk.track.stallReason == "" || m.now.Sub(disk.track.stalledAt) > stallPenaltyDuration
}
