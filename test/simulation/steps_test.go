package simulation

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/cli"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	logSuffix = ".wal"
	// maxInterruption bounds how long the fault at a step lasts.
	maxInterruption = 4 * time.Second
)

// interruption is a fault that begins on the machine that has reached a step.
type interruption struct {
	name   string
	inject func(c *cluster, m *machine)
}

var interruptions = []interruption{
	{"power loss", func(_ *cluster, m *machine) { m.losePower() }},
	{"crash", func(_ *cluster, m *machine) { m.kill() }},
	{"isolation", func(c *cluster, m *machine) { c.isolate(m) }},
	{"hung disk", func(_ *cluster, m *machine) { m.setSyncDelay(time.Hour) }},
	{"power loss of its whole role", func(c *cluster, m *machine) { forEach(c.listMachines(m.role), (*machine).losePower) }},
	{"power loss of all machines", func(c *cluster, _ *machine) { forEach(c.machines, (*machine).losePower) }},
}

// interruptAtStep injects a random interruption at one of the next stepCount steps, which are as in injectAtStep.
// The fault ends by itself, and the nodes restart. The returned function waits for that, or cancels a fault that has not begun.
func (c *cluster) interruptAtStep(machines []*machine, pathPart string, stepCount int) (finish func()) {
	chosen, stepIndex, duration := interruptions[c.random.IntN(len(interruptions))], c.random.IntN(stepCount), c.drawDuration(maxInterruption)
	injected := injectAtStep(machines, pathPart, stepIndex, func(m *machine) {
		c.logEvent("  step %d on %s: %s for %s", stepIndex, m, chosen.name, duration.Round(time.Millisecond))
		chosen.inject(c, m)
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var recovery sync.WaitGroup
	recovery.Go(func() {
		select {
		case <-injected:
			if wait.Sleep(c.t.Context(), duration) == nil {
				c.endFaults()
				forEach(c.machines, (*machine).start)
			}
		case <-ctx.Done():
		}
	})
	return func() {
		for _, m := range machines {
			m.disk.UpdateCondition(func(condition *simdisk.Condition) { condition.ObserveSync = nil })
		}
		time.Sleep(time.Millisecond) // A fault that has just begun is noticed first.
		cancel()
		recovery.Wait()
	}
}

// A seal round writes two slots on each key node, and commits about five entries.
func TestErasureInterruptedAtAnyStep(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		for round := range 8 {
			var finish func()
			c.load.ProbeErasure(func() {
				if round%2 == 0 {
					finish = c.interruptAtStep(c.listMachines(wire.RoleKey), seal.FileName, 20)
				} else {
					finish = c.interruptAtStep(c.listMachines(wire.RoleKey|wire.RoleStorage), logSuffix, 50)
				}
			})
			finish()
			c.waitForRepair()
		}
	})
}

func (c *cluster) listPartitions() (partitions []client.PartitionStatus) {
	c.t.Helper()
	c.waitUntil("the partitions are listed", func() error {
		response, err := c.admin.ListPartitions(c.t.Context())
		partitions = response.Partitions
		return err
	})
	return partitions
}

func TestSplitInterruptedAtAnyStep(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 4, partitionCount: 2}, func(c *cluster) {
		for range 6 {
			c.load.ProbeWrites(noteBytes)
			partitions := c.listPartitions()
			parent := partitions[c.random.IntN(len(partitions))]
			c.logEvent("splitting partition %d", parent.ID)
			finish := c.interruptAtStep(c.listMachines(wire.RoleKey|wire.RoleStorage), logSuffix, 36)
			c.waitUntil("the split has finished", func() error {
				if len(c.listPartitions()) > len(partitions) {
					return nil
				}
				_, err := c.admin.SplitPartition(c.t.Context(), client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
				return fmt.Errorf("the request returned %v", err) //nolint:errorlint // It may be nil.
			})
			finish()
			c.waitForRepair()
		}
	})
}

// runJob repeats a backup job until it succeeds, as an operator would after a fault.
func (c *cluster) runJob(request client.BackupRequest) (job client.BackupJob) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("a ", request.Operation, " job has succeeded"), func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Minute)
		defer cancel()
		if job, err = c.admin.RunBackupJob(ctx, request, nil); err != nil {
			c.logEvent("  %s: %v", request.Operation, err)
		}
		return err
	})
	return job
}

// createQuietBackup stops the load first, so that the backup holds every acknowledged write.
func (c *cluster) createQuietBackup() (backupID string) {
	c.load.StopLoad()
	return c.runJob(client.BackupRequest{Operation: client.BackupCreate}).ID
}

// The last backup builds on the interrupted ones, and the history shows whether the restore brought back every object.
func TestBackupAndRestoreInterruptedAtAnyStep(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		withDisks, storageNodes := c.listMachines(wire.RoleKey|wire.RoleStorage), c.listMachines(wire.RoleStorage)
		for range 2 {
			c.requireProgress()
			finish := c.interruptAtStep(withDisks, logSuffix, 40)
			c.runJob(client.BackupRequest{Operation: client.BackupCreate})
			finish()
			c.waitForRepair()
		}
		backupID := c.createQuietBackup()
		for range 2 {
			c.logEvent("losing every storage disk")
			forEach(storageNodes, (*machine).wipeDataDirectory)
			forEach(storageNodes, (*machine).start)
			c.waitUntil("the storage nodes are ready", func() error { return c.checkReady(storageNodes) })
			finish := c.interruptAtStep(withDisks, logSuffix, 200)
			c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, All: true, LostOnly: true})
			finish()
			c.waitForRepair()
		}
	})
}

// recoverKeyNode runs `key-service recover` for a stopped key node.
func (c *cluster) recoverKeyNode(m *machine) {
	c.t.Helper()
	testutil.RequireNoError(c.t, c.tryKeyRecovery(m))
}

func (c *cluster) tryKeyRecovery(m *machine) error {
	var output bytes.Buffer
	ctx := cli.WithDialer(c.t.Context(), func(ctx context.Context, peer transport.PeerInfo) (net.Conn, error) {
		return c.clientSockets.Dial(ctx, peer.Address)
	})
	if status := cli.Run(ctx, []string{
		"key-service", "recover", "--token-file", node.GetTokenPath(c.directory, wire.RoleKey),
		"--data-dir", m.config.DataDirectory, "--seal-store", "file", "--seal-dir", m.config.Key.SealDirectory,
	}, nil, &output, &output); status != 0 {
		return fmt.Errorf("key-service recover on %s exited with %d: %s", m, status, &output)
	}
	return nil
}

// A recovery may lose the changes of the last 0.5 s, so the gateways are cut off 2 s before. Nothing else may be lost.
func TestKeyServiceRecoveryInterruptedAtAnyStep(t *testing.T) {
	simulate(t, layout{}, func(c *cluster) {
		keyNodes := c.listMachines(wire.RoleKey)
		for range 2 {
			c.requireProgress()
			c.isolate(c.listMachines(wire.RoleGateway)...)
			time.Sleep(2 * time.Second)
			c.logEvent("losing every key node's data directory")
			forEach(keyNodes, (*machine).wipeDataDirectory)
			for _, m := range keyNodes {
				c.recoverKeyNode(m)
			}
			c.endFaults()
			finish := c.interruptAtStep(keyNodes, logSuffix, 120)
			forEach(keyNodes, (*machine).start)
			c.load.ProbeErasure(func() {})
			finish()
			c.waitForRepair()
		}
	})
}

// The survivor is current, so the history must show no loss.
func TestPartitionRecoveryInterruptedAtAnyStep(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.requireProgress()
		c.load.StopLoad()
		for range 2 {
			lost := c.shuffleMachines(wire.RoleStorage)[:2]
			time.Sleep(5 * time.Second) // The survivor receives the last entries and chunks.
			c.logEvent("losing the disks of %v", lost)
			forEach(lost, (*machine).wipeDataDirectory)
			forEach(lost, (*machine).start)
			var plan client.RecoveryPlan
			c.waitUntil("every partition has a survivor", func() (err error) {
				plan, err = c.admin.RecoverPartitions(c.t.Context(), client.RecoveryRequest{})
				if err == nil && len(plan.Survivors) < len(c.listPartitions()) {
					return fmt.Errorf("plan = %+v", plan)
				}
				return err
			})
			finish := c.interruptAtStep(c.listMachines(wire.RoleKey|wire.RoleStorage), logSuffix, 60)
			c.waitUntil("no partition needs a recovery", func() error {
				_, _ = c.admin.RecoverPartitions(c.t.Context(), client.RecoveryRequest{Survivors: plan.Survivors}) // The next plan shows the outcome.
				current, err := c.admin.RecoverPartitions(c.t.Context(), client.RecoveryRequest{})
				if plan = current; err == nil && len(plan.Survivors)+len(plan.Skipped) > 0 {
					return fmt.Errorf("plan = %+v", plan)
				}
				return err
			})
			finish()
			c.waitForRepair()
		}
	})
}
