package partition

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRepeatedImportCountsTheObjectsOfItsEarlierAttempt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const note, photo, unchanged, rewritten = 0, 1, 2, 3
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		c.commit(newBlobPut(user, newKey(photo), c.uploadChunks(user, []byte("photo"))))
		for _, number := range []int{note, unchanged, rewritten} {
			c.commit(newPut(user, newKey(number), []byte("backup")))
		}
		backup, _ := c.exportPartition(0)
		for _, number := range []int{note, photo, rewritten} {
			c.commit(newDelete(user, newKey(number)))
		}
		leader, _ := c.findLeader()
		options := export.ImportOptions{Target: restoreTarget{leader.getReplica()}}
		for _, step := range []struct {
			overwrites bool
			expected   export.ImportSummary
		}{{false, export.ImportSummary{RestoredObjects: 2, ExistingObjects: 2}}, {true, export.ImportSummary{RestoredObjects: 3, ExistingObjects: 1}}} {
			options.Overwrite, options.StartIndex = step.overwrites, testutil.RequireValue(options.Target.RecordDeletions(t.Context(), wire.Range{}))
			c.commit(newPut(user, newKey(rewritten), []byte("client")))
			for range 2 {
				c.expectImport(options, step.expected, backup)
			}
		}
	})
}
