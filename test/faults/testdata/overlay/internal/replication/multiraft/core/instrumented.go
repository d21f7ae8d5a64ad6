package core

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (s TermState) IsConfirmedBy(followers []wire.ReplicaID) bool {
	return s.IsServing() && faultswitch.IsEnabled("confirm-without-quorum") || s.IsConfirmedByUnwrapped(followers)
}

// With this switch an isolated leader never steps down, as if its clock had stopped. That is no bug.
func (r *Replica) tickLeader() {
	if !faultswitch.IsEnabled("stop-leader-timers") {
		r.tickLeaderUnwrapped()
	}
}
