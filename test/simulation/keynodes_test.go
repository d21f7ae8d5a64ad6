package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The adversary strikes just after each receipt. She also has a minority that has been down since before the
// request, and what a power loss undoes.
func TestFilesYieldNoKeyRightAfterAReceipt(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		for range 3 {
			c.load.ProbeErasure(func() { forEach(c.shuffleMachines(wire.RoleKey)[:2], (*machine).losePower) })
			forEach(c.machines, (*machine).losePower)
			time.Sleep(time.Millisecond)
			auditUsers(c.t, c.directory, c.load.Recorder.TakeSnapshot())
			c.waitForRepair()
		}
	})
}

// replaceKeyNode starts a successor. The machine of the outgoing node no longer restarts, but the audit gets its files.
func (c *cluster) replaceKeyNode(outgoing *machine) (successor *machine) {
	successor = c.addMachine(wire.RoleKey)
	successor.config.Key.Replaces = outgoing.name
	outgoing.losePower()
	c.machines = slices.DeleteFunc(c.machines, func(m *machine) bool { return m == outgoing })
	return successor
}

func TestKeyNodeReplacementInterruptedAtAnyStep(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		c.requireProgress()
		outgoing := c.shuffleMachines(wire.RoleKey)[0]
		successor := c.replaceKeyNode(outgoing)
		c.logEvent("%s replaces %s", successor, outgoing)
		finish := c.interruptAtStep(c.listMachines(wire.RoleKey), "", 150)
		successor.start()
		c.waitUntil("the successor votes", func() error {
			_, status, err := c.getStatus()
			if err == nil && !slices.ContainsFunc(status.Members, func(member keyapi.MemberStatus) bool { return member.Name == successor.name && member.Voter }) {
				return fmt.Errorf("members = %+v", status.Members)
			}
			return err
		})
		finish()
		c.waitForRepair()
		c.requireProgress()
	})
}
