package keyservice

import (
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestMirrorMaintenanceDoesNotMakeAWorkingRepositoryLookOutdated(t *testing.T) {
	for name, startMaintenance := range map[string]func(*mirroredCluster, *term){
		"new base": func(c *mirroredCluster, leader *term) {
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordStoredUsers{}))
			testutil.RequireNoError(c.t, os.RemoveAll(c.mirrors[0].getPath()))
		},
		"new generation": func(c *mirroredCluster, leader *term) {
			record := leader.state.View().Archive.Mirrors
			testutil.RequireValue(leader.propose(c.ctx, &state.RecordMirrors{
				MirrorPlan: record.MirrorPlan, PreviousGeneration: record.Generation, Generation: record.Generation + 1,
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				faults := &dependencyFaults{}
				c := startMirroredCluster(t, 3, func(started *testCluster) {
					started.instrumentNode = func(n *node) {
						n.archive.Repository = faultyRepository{n.archive.Repository, faults, n.Name}
						faults.startedNodes.Store(n.Name, n)
					}
				})
				storageID := c.createUser("halina")
				time.Sleep(maxTailCheckAge)
				leader, _ := faults.startedNodes.Load(c.findLeader().name)
				c.injectFault(&faults.hungRepositories)
				startMaintenance(c, getLeaderTerm(c.testCluster, leader.(*node)))
				time.Sleep(maxCreationLag / 2)

				stopMirrors(c.mirrors...)
				c.injectFault(&faults.missingRepositories) // The blocked write is lost with the key nodes.
				faults.hungRepositories.Clear()
				c.loseKeyDirectories()
				faults.missingRepositories.Clear()
				testutil.RequireValue(c.recoverAll(RecoveryConfig{}))
				c.startMirrors(c.mirrors...)
				c.startNodes(c.nodes...)
				c.requireLive("halina", storageID)
				c.waitForMirrors()
			})
		})
	}
}
