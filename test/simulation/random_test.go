package simulation

import (
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/simnet"
)

// fault begins and lasts within one call of inject. injectFaults ends it.
type fault struct {
	name   string
	inject func(*cluster)
}

var crashFaults = []fault{
	{"crash of a minority", func(c *cluster) {
		forEach(c.drawMinority(), (*machine).kill)
		c.requireProgress()
	}},
	{"power loss of a minority", func(c *cluster) {
		forEach(c.drawMinority(), (*machine).losePower)
		c.requireProgress()
	}},
	{"power loss of all machines during a sync", func(c *cluster) {
		c.load.ProbeWrites(photoBytes)
		cutPower := func(*machine) { forEach(c.machines, (*machine).losePower) }
		c.waitForSignal("the step is reached", injectAtStep(c.machines, logSuffix, c.random.IntN(20), cutPower))
	}},
	{"power losses during recovery", func(c *cluster) {
		targets := c.drawMinority()
		for range 3 {
			forEach(targets, (*machine).losePower)
			forEach(targets, (*machine).start)
			c.sleepUpTo(10 * time.Millisecond << c.random.IntN(8))
		}
	}},
	{"rolling restart", func(c *cluster) {
		for _, m := range c.shuffleMachines(wire.AllRoles)[:4] {
			m.stop()
			m.start()
			c.sleepUpTo(time.Second)
		}
	}},
}

var networkFaults = []fault{
	{"isolated minority", func(c *cluster) {
		c.isolate(c.drawMinority()...)
		c.requireProgress()
	}},
	{"minority that only a gateway reaches", func(c *cluster) {
		c.isolate(append(c.drawMinority(), c.shuffleMachines(wire.RoleGateway)[0])...)
		c.sleepUpTo(20 * time.Second)
	}},
	{"one-way links from a minority", func(c *cluster) {
		c.setLinks(c.drawMinority(), c.machines, simnet.Link{IsCut: true})
		c.requireProgress()
	}},
	{"one-way links to a minority", func(c *cluster) {
		c.setLinks(c.machines, c.drawMinority(), simnet.Link{IsCut: true})
		c.requireProgress()
	}},
	{"changing cut and delayed links", func(c *cluster) {
		for range 4 {
			for _, source := range c.machines {
				link := simnet.Link{IsCut: c.drawBool(), Delay: c.drawDuration(10 * time.Millisecond << c.random.IntN(10))}
				c.setLinks([]*machine{source}, c.shuffleMachines(wire.AllRoles)[:c.random.IntN(4)], link)
			}
			c.sleepUpTo(4 * time.Second)
			c.network.Heal()
		}
	}},
}

var grayFaults = []fault{
	{"paused minority", func(c *cluster) {
		duration := c.drawDuration(10 * time.Second)
		forEach(c.drawMinority(), func(m *machine) { m.pause(duration) })
		c.requireProgress()
		time.Sleep(duration)
	}},
	{"starved minority and gateway", func(c *cluster) {
		for _, m := range append(c.drawMinority(), c.shuffleMachines(wire.RoleGateway)[0]) {
			c.starve(m, 30*time.Millisecond, c.drawDuration(time.Second))
		}
		c.requireProgress()
	}},
	{"delayed and lossy minority", func(c *cluster) {
		c.degradeLinks(c.drawMinority(), c.machines, simnet.Link{Delay: c.drawDuration(500 * time.Millisecond), LossPercent: c.random.IntN(10)})
		c.requireProgress()
	}},
	{"delayed minority, then a power loss of others", func(c *cluster) {
		delayed := c.drawMinority()
		c.degradeLinks(delayed, c.machines, simnet.Link{Delay: 100*time.Millisecond + c.drawDuration(200*time.Millisecond)})
		c.sleepUpTo(3 * time.Second)
		c.listOthers(wire.RoleKey, delayed...)[0].losePower()
		c.listOthers(wire.RoleStorage, delayed...)[0].losePower()
		c.requireProgress()
	}},
}

var diskFaults = []fault{
	{"slow disks everywhere", func(c *cluster) {
		for _, m := range c.machines {
			m.setSyncDelay(c.drawDuration(200 * time.Millisecond))
		}
		c.requireProgress()
	}},
	{"hung disks of a minority, then a power loss", func(c *cluster) {
		targets := c.drawMinority()
		forEach(targets, func(m *machine) { m.setSyncDelay(time.Hour) })
		c.requireProgress()
		forEach(targets, (*machine).losePower)
	}},
	{"failing writes of a minority", func(c *cluster) {
		c.allowsExits.Store(true)
		for _, m := range c.drawMinority() {
			m.disk.UpdateCondition(func(condition *simdisk.Condition) { condition.WriteError = syscall.EIO })
		}
		c.requireProgress()
	}},
	{"lost data directories of a minority", func(c *cluster) {
		targets := c.drawMinority()
		c.waitUntilSafeToStop(targets)
		forEach(targets, (*machine).wipeDataDirectory)
		c.sleepUpTo(3 * time.Second)
	}},
}

const maxSmallOffset = 10 * time.Second

var clockFaults = []fault{
	{"small clock offsets everywhere", func(c *cluster) {
		for _, m := range c.machines {
			m.clock.SetWallOffset(c.drawDuration(2*maxSmallOffset) - maxSmallOffset)
		}
		c.requireProgress()
	}},
	{"wrong clocks of a minority", func(c *cluster) {
		for _, m := range c.drawMinority() {
			m.clock.SetWallOffset(c.drawDuration(96*time.Hour) - 48*time.Hour)
		}
		c.requireProgress()
		c.sleepUpTo(10 * time.Second)
	}},
}

// injectFaults injects each of faults once, in random order. The cluster must repair itself after each.
func (c *cluster) injectFaults(faults []fault) {
	for _, index := range c.random.Perm(len(faults)) {
		c.logEvent("fault: %s", faults[index].name)
		faults[index].inject(c)
		c.logEvent("  ended")
		c.endFaults()
		c.waitForRepair()
		c.allowsExits.Store(false)
		c.load.ProbeWrites(photoBytes)
	}
}

// injectFaultsWithContinuousBackup also makes the scenario end with a restore of its recovery point.
func (c *cluster) injectFaultsWithContinuousBackup(faults []fault) {
	c.setContinuousBackup(15 * time.Second)
	c.injectFaults(faults)
}

func TestCrashes(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) { c.injectFaultsWithContinuousBackup(crashFaults) })
}

func TestNetworkFaults(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) { c.injectFaultsWithContinuousBackup(networkFaults) })
}

func TestGrayFaults(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) { c.injectFaultsWithContinuousBackup(grayFaults) })
}

func TestDiskFaults(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) { c.injectFaultsWithContinuousBackup(diskFaults) })
}

func TestClockFaults(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		c.injectFaultsWithContinuousBackup(clockFaults)
		c.checkReceiptTimes(maxSmallOffset + time.Second)
	})
}
