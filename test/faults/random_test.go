package faults

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// longRunFactor multiplies the number of faults under SHREDSTORE_LONG_TESTS.
const longRunFactor = 4

// injectFaults injects each of faults repeatCount times, in random order.
func (r *run) injectFaults(repeatCount int, faults []fault) {
	if harness.IsLongRun() {
		repeatCount *= longRunFactor
	}
	r.injectShuffledFaults(repeatCount, faults)
}

func (r *run) injectShuffledFaults(repeatCount int, faults []fault) {
	i := &injector{run: r, random: rand.New(rand.NewPCG(r.seed, 1))}
	i.waitForRepair()
	for _, index := range i.random.Perm(repeatCount * len(faults)) {
		i.injectFault(faults[index%len(faults)])
	}
	i.logEvent("repaired")
}

func (r *run) checkFaults(repeatCount int, faults []fault) {
	r.injectFaults(repeatCount, faults)
	r.requireValidHistory()
}

// accelerateMaintenance returns an argument for startRun that makes log truncation,
// snapshots, compaction and scrubs happen within seconds.
func accelerateMaintenance(t *testing.T) func(*harness.Node) {
	return func(node *harness.Node) {
		instrumentNode(t, "accelerate-maintenance")(node)
		if node.Role == wire.RoleKey.String() {
			node.Command = append(node.Command, "--retained-log-bytes", "524288")
		}
	}
}

func TestProcessFaults(t *testing.T) {
	startRun(t, 3, accelerateMaintenance(t)).checkFaults(2, processFaults)
}

func TestNetworkFaults(t *testing.T) {
	startRun(t, 3, accelerateMaintenance(t)).checkFaults(3, networkFaults)
}

func TestLostDisks(t *testing.T) { startRun(t, 3).checkFaults(2, diskLossFaults) }

func TestDiskErrors(t *testing.T) {
	startRun(t, 3, accelerateMaintenance(t)).checkFaults(3, diskErrorFaults)
}

func TestFullDisks(t *testing.T) {
	startRun(t, 3, accelerateMaintenance(t), (*harness.Node).MountMemoryDisk).checkFaults(2, fullDiskFaults)
}

// With spare storage nodes and a short repair delay, replicas move during faults.
func TestMixedFaultsWhileReplicasMove(t *testing.T) {
	t.Parallel()
	drain := []fault{{"crashes during a drain and its cancellation", (*injector).interruptDrain}}
	for name, faults := range map[string][]fault{
		"crashes and disk errors":   slices.Concat(drain, processFaults, diskErrorFaults),
		"partitions and lost disks": slices.Concat(drain, networkFaults, diskLossFaults),
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, 5)
			harness.WaitUntil(t, "the repair delay is set", func() error {
				_, err := r.Client.UpdatePolicy(t.Context(), map[string]int64{"repair_delay_seconds": 4})
				return err
			})
			r.checkFaults(1, faults)
		})
	}
}

// The last backup builds on incremental backups that were written during faults.
// It must restore every object after the loss of all storage disks, and a second restore must change none.
func TestBackupsDuringFaults(t *testing.T) {
	if !harness.BoundsDiskUsage() {
		checkBackupsDuringFaults(t, (*run).injectFaults)
		return
	}
	// Interrupted backups postpone the deletion of chunks, so one cluster would outgrow the disk.
	// The nested subtests make the rounds sequential.
	t.Parallel()
	for round := range longRunFactor {
		t.Run(strconv.Itoa(round), func(t *testing.T) {
			t.Run("cluster", func(t *testing.T) { checkBackupsDuringFaults(t, (*run).injectShuffledFaults) })
		})
	}
}

func checkBackupsDuringFaults(t *testing.T, injectFaults func(r *run, repeatCount int, faults []fault)) {
	r := startRun(t, 3, accelerateMaintenance(t))
	create := client.BackupRequest{Operation: client.BackupCreate}
	ctx, stopBackups := context.WithCancel(t.Context())
	var backups sync.WaitGroup
	backups.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(rand.N(4 * time.Second)) {
			_, _ = r.Client.RunBackupJob(ctx, create, nil) // A fault may fail a backup.
		}
	})
	injectFaults(r, 1, slices.Concat(processFaults, diskLossFaults))
	stopBackups()
	r.StopLoad()
	backups.Wait()

	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	last, err := r.Client.RunBackupJob(ctx, create, nil)
	harness.RequireNoError(t, err)
	_, err = r.Client.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupRestore, BackupID: last.ID, All: true, Overwrite: true}, nil)
	harness.RequireNoError(t, err)
	nodes := r.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes)
	for _, node := range nodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	r.StartNodes(nodes...)
	filled := r.restoreAllUsers(client.BackupRequest{BackupID: last.ID, LostOnly: true})
	missing := r.restoreAllUsers(client.BackupRequest{BackupID: last.ID, DryRun: true})
	overwritten := r.restoreAllUsers(client.BackupRequest{BackupID: last.ID, Overwrite: true})
	if filled.RestoredObjects == 0 || missing.RestoredObjects > 0 || overwritten.RestoredObjects == 0 {
		t.Errorf("restored %d objects, then found %d missing, and overwrote %d", filled.RestoredObjects, missing.RestoredObjects, overwritten.RestoredObjects)
	}
	r.requireValidHistory()
}

func (r *run) restoreAllUsers(request client.BackupRequest) client.BackupResult {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*harness.Timeout)
	defer cancel()
	request.Operation, request.All = client.BackupRestore, true
	job, err := r.Client.RunBackupJob(ctx, request, nil)
	harness.RequireNoError(r.t, err)
	return job.Result
}
