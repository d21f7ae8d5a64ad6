package driver

import (
	"context"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// maxMergedRequestUserCount is the size up to which the command costs more than the users of a request.
	maxMergedRequestUserCount = 8
	// maxMergedUserCount keeps the apply of a merged command as short as that of an epoch.
	maxMergedUserCount = 512
)

// mergeKey is what the requests of one command share.
type mergeKey struct {
	accessKeyID string
	terms       state.RequestTerms
}

// erasureGroup holds the requests of one caller that arrive while its previous group is being proposed.
type erasureGroup struct {
	key mergeKey
	// command does not change once closed is closed.
	command      state.MergedErasures
	closed, done chan struct{}
	// isApplied is valid once done is closed. Without it, each request needs its own command.
	isApplied bool
}

// erasureMerger lets small erasure requests share a command. The zero value is ready to use.
type erasureMerger struct {
	mutex sync.Mutex
	// lastGroups has the newest unfinished group of each caller.
	lastGroups map[mergeKey]*erasureGroup
}

// joinGroup adds a request to the caller's open group. If isFirst, the request must propose the
// group once that or previousDone is closed. previousDone is nil if there is no previous group.
func (m *erasureMerger) joinGroup(identity wire.RequestIdentity, command *state.RequestErasures,
) (group *erasureGroup, isFirst bool, previousDone <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := mergeKey{accessKeyID: command.AccessKeyID, terms: *command.Terms}
	group = m.lastGroups[key]
	if isFirst = group == nil || isClosed(group.closed); isFirst {
		if group != nil {
			previousDone = group.done
		}
		group = &erasureGroup{key: key, closed: make(chan struct{}), done: make(chan struct{})}
		group.command.Erasures = state.RequestErasures{AccessKeyID: key.accessKeyID, Terms: &group.key.terms}
		if m.lastGroups == nil {
			m.lastGroups = map[mergeKey]*erasureGroup{}
		}
		m.lastGroups[key] = group
	}
	merged := &group.command.Erasures
	group.command.Requests, merged.Targets = append(group.command.Requests, identity), append(merged.Targets, command.Targets...)
	merged.RequestedAtMillis = max(merged.RequestedAtMillis, command.RequestedAtMillis)
	if len(merged.Targets) >= maxMergedUserCount {
		close(group.closed)
	}
	return group, isFirst, previousDone
}

func (m *erasureMerger) closeGroup(group *erasureGroup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !isClosed(group.closed) {
		close(group.closed)
	}
}

func (m *erasureMerger) finishGroup(group *erasureGroup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastGroups[group.key] == group {
		delete(m.lastGroups, group.key)
	}
	close(group.done)
}

func canMerge(command *state.RequestErasures) bool {
	isDeferred := func(target state.ErasureTarget) bool { return target.IsDeferred }
	return len(command.Targets) <= maxMergedRequestUserCount && command.Terms.IsAtomic && !slices.ContainsFunc(command.Targets, isDeferred)
}

// proposeMerged is ProposeOnce, but a small request may share its command. One that is alone does not wait.
func (t *Term) proposeMerged(ctx context.Context, command *state.RequestErasures) (any, error) {
	identity, hasIdentity := wire.GetRequestIdentity(ctx)
	if !hasIdentity || !canMerge(command) || t.State.View().Version < wire.ClusterVersion5 {
		return t.ProposeOnce(ctx, command)
	}
	group, isFirst, previousDone := t.merger.joinGroup(identity, command)
	if isFirst {
		if previousDone != nil {
			t.replica.Wait(t.Context, NoTimeout, previousDone, group.closed)
		}
		if t.merger.closeGroup(group); len(group.command.Requests) == 1 {
			defer t.merger.finishGroup(group)
			return t.ProposeOnce(ctx, command)
		}
		group.isApplied = t.proposeGroup(&group.command) == nil
		t.merger.finishGroup(group)
	}
	if err := waitForClose(ctx, t.replica, group.done); err != nil || group.isApplied {
		return nil, err
	}
	// If the outcome of the merged command is unknown and it was applied, this one is a repetition.
	return t.ProposeOnce(ctx, command)
}

// proposeGroup does not depend on the context of any one request.
func (t *Term) proposeGroup(command *state.MergedErasures) error {
	command.Now = t.getOutcomeTime()
	for _, request := range command.Requests {
		if err := checkRequestAge(request, command.Now); err != nil {
			return err
		}
	}
	_, err := t.Propose(t.Context, command)
	return err
}
