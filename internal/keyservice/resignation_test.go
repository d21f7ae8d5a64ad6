package keyservice

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// dependencyFaults selects the key nodes whose calls fail or block.
type dependencyFaults struct {
	// The keys are names of nodes.
	hungRepositories sync.Map
	hungCallCount    atomic.Int64
}

func hasFault(names *sync.Map, name string) bool {
	_, found := names.Load(name)
	return found
}

type faultyRepository struct {
	repository.Repository
	*dependencyFaults
	nodeName string
}

// Put ignores ctx while it blocks, as a system call on a hung mount does.
func (r faultyRepository) Put(ctx context.Context, name string, content []byte) error {
	for ; hasFault(&r.hungRepositories, r.nodeName); time.Sleep(archivePollInterval) {
		r.hungCallCount.Add(1)
	}
	return r.Repository.Put(ctx, name, content)
}

func startWithDependencyFaults(t *testing.T) (*testCluster, *dependencyFaults) {
	faults := &dependencyFaults{}
	c := startCluster(t, 3, func(c *testCluster) {
		c.instrumentNode = func(n *node) {
			n.archive.Repository = faultyRepository{n.archive.Repository, faults, n.Name}
		}
	})
	c.waitUntilHealthy(c.nodes...)
	c.createUser("marek")
	return c, faults
}

func TestStoppingLeaderWithAHungRepositoryLeavesItsGroup(t *testing.T) {
	t.Parallel()
	c, faults := startWithDependencyFaults(t)
	leader := c.findLeader()
	faults.hungRepositories.Store(leader.name, true)
	var shutdown sync.WaitGroup
	defer shutdown.Wait()
	defer faults.hungRepositories.Clear()
	storageID := c.createUser("halina")
	testutil.WaitUntil(t, testTimeout, "a write of the archive blocks", func() bool { return faults.hungCallCount.Load() > 0 })
	shutdown.Go(func() { c.stopNodes(leader) })
	testutil.WaitUntil(t, testTimeout, "another node leads", func() bool { return c.findLeader() != leader })
	c.requireLive("halina", storageID)
}
