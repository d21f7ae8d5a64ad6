package simulation

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

var initialTreeDepth = float64(keytree.DefaultShape.Depth)

// residents are users who precede a deepening, so the files hold their wrappings under both leaves.
type residents struct {
	*cluster
	userIDs []string
	// erasedCount of them, the first, have a receipt.
	erasedCount int
}

// createResidents creates enough users for a deepening of some 25 epochs.
func (c *cluster) createResidents() *residents {
	r := &residents{cluster: c}
	for index := range 3500 {
		r.userIDs = append(r.userIDs, fmt.Sprint("resident-", index))
	}
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), r.userIDs...))
	time.Sleep(time.Second)
	synctest.Wait()
	harness.CopyDirectory(c.t, filepath.Join(c.directory, repositoryDirectory), r.getCopyDirectory())
	return r
}

// getCopyDirectory returns the adversary's copy of the key archive from before the deepening.
func (r *residents) getCopyDirectory() string { return filepath.Join(r.directory, "repository-copy") }

// eraseNext erases enough users to have some on each side of the boundary.
func (r *residents) eraseNext() {
	userIDs := r.userIDs[r.erasedCount:][:40]
	testutil.RequireValue(r.admin.RequestErasures(r.t.Context(), userIDs...))
	testutil.RequireValue(r.admin.WaitForErasures(r.t.Context(), client.ReceiptsRequest{Users: userIDs}))
	r.erasedCount += len(userIDs)
}

// stopAndAudit requires that the files yield the keys of exactly the live residents.
func (r *residents) stopAndAudit() {
	forEach(r.machines, (*machine).losePower)
	time.Sleep(time.Millisecond)
	sources := audit.Sources{Paths: append(listStoredPaths(r.directory), r.getCopyDirectory())}
	report := testutil.RequireValue(audit.Run(r.t.Context(), sources, r.userIDs))
	for _, user := range report.Users {
		expected := audit.VerdictRecovered
		if slices.Contains(r.userIDs[:r.erasedCount], user.User) {
			expected = audit.VerdictErased
		}
		if user.Verdict != expected {
			r.t.Fatalf("audit = %+v, expected the verdict %q", user, expected)
		}
	}
}

// startDeepening restarts the key nodes with a count of expected users that needs one more level.
func (c *cluster) startDeepening() {
	keyNodes := c.listMachines(wire.RoleKey)
	forEach(keyNodes, (*machine).kill)
	for _, m := range keyNodes {
		m.config.Key.ExpectedUserCount = 400_000_000
	}
	forEach(keyNodes, (*machine).start)
}

// waitForTreeDepth returns the first depth that it sees from minDepth on.
func (c *cluster) waitForTreeDepth(minDepth float64) (depth float64) {
	c.waitUntil("the key tree is deeper", func() error {
		_, status, err := c.getStatus()
		if depth = status.TreeDepth; err == nil && depth < minDepth {
			return fmt.Errorf("depth = %.3f, expected %.3f", depth, minDepth)
		}
		return err
	})
	c.logEvent("the key tree has depth %.3f", depth)
	return depth
}

func (c *cluster) requireUnfinishedDeepening(minProgress float64) {
	if depth := c.waitForTreeDepth(initialTreeDepth + minProgress); depth >= initialTreeDepth+1 {
		c.t.Fatalf("depth = %.3f, expected an unfinished deepening", depth)
	}
}

// Users are erased before, during and after a deepening. One member misses a part of it, and one loses its data directory.
func TestDeepeningSurvivesFailoversAndAStaleMember(t *testing.T) {
	simulate(t, layout{retainedKeyLogBytes: 512 << 10}, func(c *cluster) {
		users := c.createResidents()
		users.eraseNext()
		c.startDeepening()
		c.requireUnfinishedDeepening(0.01)
		stale, _ := c.findLeaders()
		stale.losePower()
		users.eraseNext()
		c.requireUnfinishedDeepening(0.3)
		users.stopAndAudit()
		c.shuffleMachines(wire.RoleKey)[0].wipeDataDirectory()
		finish := c.interruptAtStep(c.listMachines(wire.RoleKey), "", 150)
		forEach(c.machines, (*machine).start)
		c.waitForTreeDepth(initialTreeDepth + 1)
		finish()
		c.waitForRepair()
		users.eraseNext()
		users.stopAndAudit()
	})
}

func TestRecoveryResumesADeepening(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		c.requireProgress()
		c.load.StopLoad() // A recovery may lose the requests of the last 0.5 s.
		users, keyNodes := c.createResidents(), c.listMachines(wire.RoleKey)
		users.eraseNext()
		c.startDeepening()
		c.requireUnfinishedDeepening(0.2 + 0.3*c.random.Float64())
		forEach(keyNodes, (*machine).wipeDataDirectory)
		for _, m := range keyNodes {
			c.recoverKeyNode(m)
		}
		forEach(keyNodes, (*machine).start)
		c.waitForTreeDepth(initialTreeDepth + 1)
		c.waitForRepair()
		users.eraseNext()
		users.stopAndAudit()
	})
}
