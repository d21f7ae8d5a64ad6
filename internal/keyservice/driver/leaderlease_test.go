package driver

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

type fixedStatusGroup struct {
	Group
	status RaftStatus
}

func (g fixedStatusGroup) GetStatus() RaftStatus { return g.status }

func TestRecoveringVoterRenewsNoLeaderLease(t *testing.T) {
	for _, isRecovering := range []bool{false, true} {
		status := RaftStatus{Replica: wire.NewReplicaID(1, 1), Leader: 2, Term: 3, IsRecovering: isRecovering}
		voter := Replica{Group: fixedStatusGroup{status: status}}
		if isConfirmed := voter.ConfirmTerm(status.Replica, status.Leader, status.Term); isConfirmed == isRecovering {
			t.Errorf("ConfirmTerm = %t with IsRecovering = %t", isConfirmed, isRecovering)
		}
	}
}
