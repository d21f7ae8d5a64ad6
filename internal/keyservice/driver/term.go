// Package driver combines the key service's logic for one leadership term.
package driver

import (
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Term is the logic of one leadership term.
type Term struct {
	*erasure.Leader
	LeaderLease *leases.LeaderLease
	Leases      *leases.Table
	Members     *membership.Tracker

	state *state.State
}

// NewTerm returns the logic of a replica that has just been elected.
func NewTerm(config erasure.LeaderConfig) *Term {
	t := &Term{
		LeaderLease: leases.NewLeaderLease(config.Clock), Leases: leases.NewTable(config.Clock),
		Members: membership.NewTracker(config.Clock), state: config.State,
	}
	config.IsReachable = func(member *state.Member) bool { return t.Members.GetHealth(member).IsReachable }
	t.Leader = erasure.NewLeader(config)
	return t
}

// Step is erasure.Leader.Step with the gateways' leases.
func (t *Term) Step() ([]state.Command, error) {
	if t.LeaderLease.GetPredecessorDelay() > 0 {
		return nil, nil
	}
	view := t.state.View()
	confirmed, expired := t.Leases.CollectLeases(view)
	commands, err := t.Leader.Step(view, confirmed)
	if len(expired) > 0 {
		commands = append(commands, &state.DropLeases{IDs: expired})
	}
	return commands, err
}
