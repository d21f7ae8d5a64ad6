package driver

import (
	"context"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// committedCopy is a state.StoreCopy and a HistoryPosition.Sequence at which the state has it.
type committedCopy struct {
	state.StoreCopy
	sequence uint64
}

// copyTable maps a wire.ReplicaID to the last committedCopy of one term.
type copyTable struct{ entries sync.Map }

func (c *copyTable) getCopy(replica wire.ReplicaID) committedCopy {
	entry, _ := c.entries.Load(replica)
	committed, _ := entry.(committedCopy)
	return committed
}

// takeApproval permits the move of a seal store only once the key archive has its state.StoreCopy.
// A recovery on the former medium has no other evidence of the copy.
func (t *Term) takeApproval(ctx context.Context, report erasure.Report) (membership.StoreApproval, error) {
	approval, view := t.Members.TakeApproval(report.Replica), t.State.View()
	approval.MayRelocate = approval.MayRelocate && report.HasStoreFailure
	if !approval.MayRelocate {
		return approval, nil
	}
	copied := state.StoreCopy{SigningKey: report.SigningKey, WriteCount: report.WriteCount, Replica: report.Replica, Incarnation: view.Incarnation}
	committed := t.storeCopies.getCopy(report.Replica)
	if committed.StoreCopy != copied {
		if _, err := t.Propose(ctx, &state.RecordStoreCopy{StoreCopy: copied}); err != nil {
			return membership.StoreApproval{}, err
		}
		committed = committedCopy{StoreCopy: copied, sequence: t.State.View().Mark.Sequence}
		t.storeCopies.entries.Store(report.Replica, committed)
	}
	approval.MayRelocate = t.Services.WaitForArchive(ctx, committed.sequence, erasure.ReportInterval) == nil
	return approval, nil
}

// checkCopyArchived fails while the move of the seal store of the member called name waits for the key archive.
func (t *Term) checkCopyArchived(ctx context.Context, name string) error {
	member := t.State.View().FindMemberByName(name)
	if member == nil {
		return nil
	}
	if err := t.Services.WaitForArchive(ctx, t.storeCopies.getCopy(member.Replica).sequence, 0); err != nil {
		return fmt.Errorf("key node %s must keep running, and moves its seal store only once that is archived, but %s; "+
			"repair the archive and repeat this command: %w", name, err.Error(), wire.ErrConflict)
	}
	return nil
}
