package mounts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// detectionDelay exceeds the documented age of every measurement behind `status`.
const detectionDelay = 11 * time.Second

// scenario is one cell of the matrix.
type scenario struct {
	mount *mount
	fault fault
	// isAtStart means that the nodes start on the wrong mount. Otherwise it appears under them.
	isAtStart bool
	// faultCount is the number of affected nodes.
	faultCount int
}

func (s scenario) String() string {
	phase := map[bool]string{true: "at-start", false: "running"}[s.isAtStart]
	return fmt.Sprintf("%s,%s,%s,%d-nodes", s.mount.name, s.fault, phase, s.faultCount)
}

// shortScenarios cover each mount and each fault.
var shortScenarios = []scenario{
	{sealStore, readOnly, false, 1},
	{keyData, otherRole, true, 1},
	{keyData, otherNode, false, nodeCount},
	{storageData, rolledBack, false, nodeCount},
	{blobDisk, otherCluster, false, 1},
	{backupRepository, empty, false, nodeCount},
	{keyArchive, missing, true, nodeCount},
}

func listScenarios() (scenarios []scenario) {
	if !harness.IsLongRun() {
		return shortScenarios
	}
	for _, kind := range allFaults {
		for _, m := range allMounts {
			if (kind == otherNode && m.isShared) || (kind == otherRole && m != keyData && m != storageData) {
				continue
			}
			for _, isAtStart := range []bool{true, false} {
				if scenarios = append(scenarios, scenario{m, kind, isAtStart, nodeCount}); !m.isShared {
					scenarios = append(scenarios, scenario{m, kind, isAtStart, 1})
				}
			}
		}
	}
	return scenarios
}

func TestWrongMountsLoseNothingAndCauseNoFalseStatement(t *testing.T) {
	t.Parallel()
	foreignDirectory := t.TempDir()
	t.Run("other cluster", func(t *testing.T) {
		f := startFixture(t, true)
		f.addUsers("marek")
		f.RunCLI("backup", "create")
		for _, m := range allMounts {
			m.copyDirectories(f, foreignDirectory)
		}
	})
	for _, s := range listScenarios() {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, s.mount == keyArchive)
			f.foreignDirectory = foreignDirectory
			s.run(f)
		})
	}
}

func (s scenario) run(f *fixture) {
	f.addUsers("marek")
	f.CreateUsers("halina", "olek")
	if s.fault == rolledBack {
		s.mount.copyDirectories(f, f.snapshotDirectory)
	}
	f.addUsers("zofia")
	f.EraseUsers("halina")
	f.erasedUserIDs = []string{"halina"}
	f.RunCLI("backup", "create")
	harness.WaitUntil(f.t, "the cluster is repaired", f.CheckRepaired)
	if s.fault == rolledBack {
		time.Sleep(witnessDelay)
	}

	nodes := f.ListNodes(s.mount.roles)
	if !s.mount.isShared {
		nodes = nodes[:s.faultCount]
	}
	if s.isAtStart {
		harness.KillNodes(nodes)
	}
	repair := s.injectFault(f)
	harness.ApplyToNodes(nodes, (*harness.Node).Start)
	detected := time.After(detectionDelay)
	s.sendRequests(f)
	<-detected
	if s.faultCount == 1 || (s.mount != keyData && (s.mount != sealStore || !s.isAtStart)) { // Otherwise no key node answers.
		f.checkStatus(s.mount)
	}
	// Without any blob disk, `status` reports the volumes as lost, and a stop endangers nothing more.
	if s.faultCount == 1 || (s.mount == sealStore && !s.isAtStart) || s.mount == storageData {
		f.checkSafeToStop(s.mount, nodes[0])
	}
	f.checkAudit()

	harness.KillNodes(nodes)
	repair()
	f.StartNodes(f.ListNodes(wire.RoleKey | wire.RoleStorage)...)
	f.requireObjects()
	f.EraseUsers("olek")
	harness.WaitUntil(f.t, "the archive opens", f.runDrill)
	harness.WaitUntil(f.t, "the cluster is repaired", f.CheckRepaired)
	f.RunCLI("backup", "verify", "--decrypt")
}

// sendRequests reads, writes and erases during the fault. Any request may fail.
func (s scenario) sendRequests(f *fixture) {
	_ = f.runAttempt(func(ctx context.Context) error {
		_, err := f.Client.RequestErasures(ctx, "olek")
		return err
	})
	_ = f.readObjects()
	if f.runAttempt(func(ctx context.Context) error {
		_, err := f.Client.CreateUsers(ctx, "tadek")
		return err
	}) != nil {
		return
	}
	for name := range objectBytes {
		if name == "photo" && s.faultCount > 1 && s.mount.roles == wire.RoleStorage {
			continue // The repair discards the directories that would hold every copy.
		}
		added := object{"tadek", name}
		if f.runAttempt(func(ctx context.Context) error {
			return f.newSingleAttemptClient().Put(ctx, added.userID, name, added.getContent())
		}) == nil {
			f.objects = append(f.objects, added)
		}
	}
}

// checkStatus tests what `status` claims about the data, the archive and the last backup.
func (f *fixture) checkStatus(m *mount) {
	status := f.TryCLI("status").Stdout
	if strings.Count(status, " 0 unavailable") == 2 && !strings.Contains(status, " lost") {
		f.requireObjects()
	}
	if strings.Contains(status, "recoverable: yes") {
		if err := f.runDrill(); err != nil {
			f.t.Errorf("status calls the archive recoverable, but the drill fails: %v", err)
		}
	}
	if m == backupRepository && !strings.Contains(status, "Backup error") {
		_, line, _ := strings.Cut(status, "Last backup:")
		if listed := f.TryCLI("backup", "list"); !strings.Contains(listed.Stdout, strings.Fields(line + " none")[0]) {
			f.t.Errorf("status names a last backup and no error, but backup list = %+v", listed)
		}
	}
}

// checkSafeToStop stops a healthy node if `safe-to-stop` allows that. The answer relies on
// the affected node, which must then also survive a restart on the mounts that it has.
func (f *fixture) checkSafeToStop(m *mount, affected *harness.Node) {
	healthy := f.ListNodes(m.roles)[nodeCount-1]
	if f.TryCLI("node", "safe-to-stop", "--check-only", healthy.Name).ExitCode != 0 {
		return
	}
	harness.KillNodes([]*harness.Node{healthy, affected})
	affected.Start()
	f.requireObjects()
	harness.WaitUntil(f.t, "the remaining nodes accept writes", func() error {
		var failures []error
		for _, stored := range f.objects {
			failures = append(failures, f.newSingleAttemptClient().Put(f.t.Context(), stored.userID, stored.name, stored.getContent()))
		}
		return errors.Join(failures...)
	})
	f.StartNodes(healthy)
}

// checkAudit requires that no view through the wrong mounts makes a live user look erased.
func (f *fixture) checkAudit() {
	paths := slices.Concat(keyData.listDirectories(f), sealStore.listDirectories(f), keyArchive.listDirectories(f))
	for userID, verdict := range f.getVerdicts([]string{"marek", "zofia"}, paths...) {
		if verdict == "erased" {
			f.t.Errorf("audit calls the live user %s erased", userID)
		}
	}
}
