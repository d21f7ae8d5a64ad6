package simulation

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// setLinks changes the direction from each of sources to each of destinations. Clients are not affected.
func (c *cluster) setLinks(sources, destinations []*machine, link simnet.Link) {
	for _, source := range sources {
		for _, destination := range destinations {
			if source != destination {
				c.network.SetLink(source.ip, destination.ip, link)
			}
		}
	}
}

// cutLinks separates two groups in both directions.
func (c *cluster) cutLinks(left, right []*machine) {
	c.degradeLinks(left, right, simnet.Link{IsCut: true})
}

// degradeLinks sets both directions between two groups.
func (c *cluster) degradeLinks(left, right []*machine, link simnet.Link) {
	c.setLinks(left, right, link)
	c.setLinks(right, left, link)
}

// isolate separates machines from all other nodes.
func (c *cluster) isolate(machines ...*machine) {
	c.cutLinks(machines, c.listOthers(wire.AllRoles, machines...))
}

// starve lets m run for runDuration after each pause of pauseDuration, as a CPU quota does, until endFaults.
func (c *cluster) starve(m *machine, runDuration, pauseDuration time.Duration) {
	generation := c.faultGeneration.Load()
	go func() {
		for c.faultGeneration.Load() == generation {
			m.pause(pauseDuration)
			if wait.Sleep(c.t.Context(), pauseDuration+runDuration) != nil {
				return
			}
		}
	}()
}

// endFaults heals links, disks and clocks, and ends starvation. It starts no node.
func (c *cluster) endFaults() {
	c.faultGeneration.Add(1)
	c.network.Heal()
	for _, m := range c.machines {
		m.clock.SetWallOffset(0)
		m.disk.UpdateCondition(func(condition *simdisk.Condition) { *condition = simdisk.Condition{} })
	}
}

// injectAtStep calls inject once, from the machine that reaches step stepIndex. Each sync of a file whose
// path contains pathPart is two steps: before and after it takes effect. The steps of all machines
// are counted together, from the call until endFaults. The returned channel is closed after inject.
func injectAtStep(machines []*machine, pathPart string, stepIndex int, inject func(*machine)) <-chan struct{} {
	var stepCount atomic.Int64
	injected := make(chan struct{})
	for _, m := range machines {
		m.disk.UpdateCondition(func(condition *simdisk.Condition) {
			condition.ObserveSync = func(path string) {
				if strings.Contains(path, pathPart) && stepCount.Add(1) == int64(stepIndex)+1 {
					inject(m)
					close(injected)
				}
			}
		})
	}
	return injected
}

// hangSyncs blocks the syncs of m's files whose paths contain pathPart, until release is called.
func hangSyncs(m *machine, pathPart string) (isBlocked <-chan struct{}, release func()) {
	blocked, released := make(chan struct{}), make(chan struct{})
	reportBlocked := sync.OnceFunc(func() { close(blocked) })
	m.disk.UpdateCondition(func(condition *simdisk.Condition) {
		condition.ObserveSync = func(path string) {
			if strings.Contains(path, pathPart) {
				reportBlocked()
				<-released
			}
		}
	})
	return blocked, func() { close(released) }
}

func (c *cluster) drawBool() bool { return c.random.IntN(2) == 0 }

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) sleepUpTo(limit time.Duration) { time.Sleep(c.drawDuration(limit)) }

// shuffleMachines returns the machines of roles in random order.
func (c *cluster) shuffleMachines(roles wire.Role) []*machine {
	machines := c.listMachines(roles)
	c.random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	return machines
}

// drawMinority returns one storage node and a minority of the key nodes, which includes the key leader in half of all draws.
func (c *cluster) drawMinority() []*machine {
	keyNodes := c.shuffleMachines(wire.RoleKey)
	if c.drawBool() {
		leader, _ := c.findLeaders()
		index := slices.Index(keyNodes, leader)
		keyNodes[0], keyNodes[index] = keyNodes[index], keyNodes[0]
	}
	minority := slices.Concat(keyNodes[:1+c.random.IntN(len(keyNodes)/2)], c.shuffleMachines(wire.RoleStorage)[:1])
	c.logEvent("  targets: %v", minority)
	return minority
}
