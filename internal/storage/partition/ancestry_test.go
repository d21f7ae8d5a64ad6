package partition

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestAncestryOfABusyPartitionKeepsItsDeletions(t *testing.T) {
	t.Parallel()
	c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
	survivor, followers := c.findLeader()
	c.stopNode(followers[0])
	c.commit(newPut(user, newKey(0), nil))
	c.stopNode(followers[1])
	c.incarnation, survivor.replica = placement.NewIncarnation(1, 1), wire.NewReplicaID(survivor.replica.Node(), 2)
	testutil.RequireNoError(t, survivor.server.RecoverReplica(ReplicaConfig{Replica: survivor.replica, IncarnationOrder: c.incarnation}))
	target := restoreTarget{survivor.getReplica()}
	testutil.WaitUntil(t, waitTimeout, "the recovery is finished", func() bool {
		return target.runCommand(t.Context(), target.newPartitionCommand(storageapi.CommandFinishRecovery, c.incarnation)) == nil
	})

	const putsPerCommit = 2048
	commit := newDelete(user, newKey(0))
	for number := 1; number <= export.MaxAncestryChangeCount; number++ {
		if commit.Mutations = append(commit.Mutations, storageapi.Mutation{Key: newKey(number), Meta: []byte{1}}); number%putsPerCommit == 0 {
			// The recovery has evicted the sessions, so a commit that is sent twice can have an unknown outcome.
			testutil.WaitUntil(t, waitTimeout, "the commit succeeds", func() bool {
				_, err := c.client.Commit(t.Context(), &commit)
				return err == nil
			})
			commit.Mutations = nil
		}
	}
	var ancestries []export.Ancestry
	// The command that pins the view can have an unknown outcome for the same reason.
	testutil.WaitUntil(t, waitTimeout, "the view is opened", func() bool {
		return survivor.server.UseBackupView(t.Context(), 0, func(view export.View) error {
			ancestries = testutil.RequireValue(view.DescribeAncestry(wire.Range{}))
			return nil
		}) == nil
	})
	if len(ancestries) != 1 || !ancestries[0].OmitsWrites || len(ancestries[0].Changes) != 1 || len(ancestries[0].Changes[0].IDs) != 1 {
		t.Errorf("ancestries = %.600s, expected one that omits writes and has one deletion", fmt.Sprint(ancestries))
	}
}
