package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// candidateTimeout exceeds the time between a candidate's requests.
const candidateTimeout = 5 * time.Second

// waitingCandidate is a node that would replace the member of its own name.
type waitingCandidate struct {
	// joinID changes when the node restarts, possibly on other mounts, which ends a confirmation.
	joinID      string
	receivedAt  time.Duration
	reason      error
	isConfirmed bool
}

// checkAutomaticReplacement returns why candidate may replace outgoing, the member
// of its own name, only with an administrator's confirmation, or nil.
func (t *Tracker) checkAutomaticReplacement(view *state.View, candidate Candidate, outgoing *state.Member) error {
	if candidate.RecordedKey == outgoing.Signer.PublicKey {
		return fmt.Errorf("key node %s has its data directory, but its seal store is missing or lacks its key", outgoing.Signer.Name)
	}
	count := t.countOtherMembers(view, outgoing, func(health Health) bool { return health.HasShare })
	if count < view.Majority() && !outgoing.IsUnconfirmed {
		return fmt.Errorf("key node %s lacks its seal store, and %d other confirmed stores are available, expected %d",
			outgoing.Signer.Name, count, view.Majority())
	}
	return nil
}

// awaitConfirmation returns an error while obstacle is not nil and no administrator
// has confirmed candidate.
func (t *Tracker) awaitConfirmation(candidate Candidate, obstacle error) (isConfirmed bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, joinID := candidate.Member.Signer.Name, candidate.Member.JoinID
	previous := t.candidates[name]
	isConfirmed = previous.joinID == joinID && previous.isConfirmed
	t.candidates[name] = waitingCandidate{joinID: joinID, receivedAt: t.clock.GetMonotonicTime(), reason: obstacle, isConfirmed: isConfirmed}
	if obstacle == nil || isConfirmed {
		return isConfirmed, nil
	}
	return false, fmt.Errorf("%w; mount the store and restart the node or, if the store is lost for good, "+
		"run 'shredstore node confirm %s': %w", obstacle, name, wire.ErrDenied)
}

// ListWaitingNodes returns the nodes that wait for an administrator.
func (t *Tracker) ListWaitingNodes() (nodes []keyapi.WaitingNode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(t.candidates)) {
		candidate := t.candidates[name]
		if candidate.reason != nil && !candidate.isConfirmed && t.clock.GetMonotonicTime()-candidate.receivedAt <= candidateTimeout {
			nodes = append(nodes, keyapi.WaitingNode{Name: name, Reason: candidate.reason.Error()})
		}
	}
	return nodes
}

// ConfirmNode accepts the seal store that the node called name reports at or after
// requestedAt. The caller repeats the call after proposing a returned command, and
// after wire.ErrUnavailable. A call that returns neither has seen the node's confirmed
// store hold its share.
func (t *Tracker) ConfirmNode(view *state.View, name string, requestedAt time.Duration) (state.Command, error) {
	member := view.FindMemberByName(name)
	if member == nil {
		return nil, fmt.Errorf("key node %q is not a member: %w", name, wire.ErrNotFound)
	}
	health := t.GetHealth(member)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	candidate, isWaiting := t.candidates[name]
	switch report, hasReported := t.reports[member.Replica]; {
	case isWaiting && candidate.receivedAt >= requestedAt:
		candidate.isConfirmed = true
		t.candidates[name] = candidate
		return nil, fmt.Errorf("key node %s is confirmed, and its log says what its replacement waits for: %w", name, wire.ErrUnavailable)
	case !hasReported || report.receivedAt < requestedAt:
		return nil, fmt.Errorf("key node %s has not contacted the leader; start it: %w", name, wire.ErrUnavailable)
	case report.HasStoreFailure:
		t.addApproval(member.Replica, StoreApproval{MayRelocate: true})
		return nil, fmt.Errorf("key node %s is %w: %s", name, wire.ErrUnavailable, report.Problem)
	case !health.HasStoredShare || view.IsIncoming(member):
		return nil, fmt.Errorf("key node %s has no approved share yet: %w", name, wire.ErrUnavailable)
	case member.IsUnconfirmed:
		return &state.ConfirmMember{SigningKey: member.Signer.PublicKey}, nil
	case report.HasFormerCopy:
		return nil, fmt.Errorf("key node %s holds its share, but %s: %w", name, report.Problem, wire.ErrConflict)
	}
	return nil, nil
}

// StoreApproval is an administrator's statement about a member's seal store.
type StoreApproval struct {
	// MayRelocate permits a call of seal.Store.Relocate.
	MayRelocate bool `json:"may_relocate,omitempty"`
	// IsCopyDestroyed permits a call of seal.Store.RecordCopyDestruction.
	IsCopyDestroyed bool `json:"is_copy_destroyed,omitempty"`
}

type pendingApproval struct {
	StoreApproval
	deadline time.Duration
}

func (t *Tracker) addApproval(replica wire.ReplicaID, approval StoreApproval) {
	t.approvals[replica] = pendingApproval{StoreApproval: approval, deadline: t.clock.GetMonotonicTime() + reportTimeout}
}

// TakeApproval returns, once, what an administrator has just approved for replica.
func (t *Tracker) TakeApproval(replica wire.ReplicaID) StoreApproval {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer delete(t.approvals, replica)
	if pending := t.approvals[replica]; t.clock.GetMonotonicTime() < pending.deadline {
		return pending.StoreApproval
	}
	return StoreApproval{}
}

// ApproveCopyDestruction passes on the statement that the former medium of a member's seal
// store is destroyed. It returns false if the member called name last reported none.
func (t *Tracker) ApproveCopyDestruction(view *state.View, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	member := view.FindMemberByName(name)
	if member == nil || !t.reports[member.Replica].HasFormerCopy {
		return false
	}
	t.addApproval(member.Replica, StoreApproval{IsCopyDestroyed: true})
	return true
}

// BuildDestructionRecord returns the command that records an administrator's statement
// that the former seal stores of the node called name are destroyed.
func BuildDestructionRecord(view *state.View, name string) (state.Command, error) {
	command := &state.RecordDestruction{}
	for _, signer := range view.ListAbandonedSigners() {
		if signer.Name == name {
			command.SigningKeys = append(command.SigningKeys, signer.PublicKey)
		}
	}
	if len(command.SigningKeys) == 0 {
		return nil, fmt.Errorf("key node %q has no abandoned seal store: %w", name, wire.ErrNotFound)
	}
	return command, nil
}
