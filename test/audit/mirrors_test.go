package audit_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMirrorsOfTheKeyArchiveRecoverNoErasedUser(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("halina", "marek")
	var mirrors []string
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		mirrors = append(mirrors, filepath.Join(node.DataDirectory, mirrorapi.DirectoryName))
	}
	seals := listSealDirectories(cluster.ListNodes(wire.RoleKey))
	// waitForVerdicts reads no key node's data directory and no repository.
	waitForVerdicts := func(halina audit.Verdict, paths ...string) {
		harness.WaitUntil(t, "the mirrors give the expected verdicts", func() error {
			report, err := audit.Run(t.Context(), audit.Sources{Paths: slices.Concat(paths, seals)}, []string{"halina", "marek"})
			if err == nil && halina == audit.VerdictErased && report.Users[0].KeyRecovered {
				t.Fatalf("report = %+v after the receipt, expected no key of halina", report)
			}
			if err == nil && (report.Users[0].Verdict != halina || report.Users[1].Verdict != audit.VerdictRecovered) {
				return fmt.Errorf("report = %+v", report)
			}
			return err
		})
	}
	cluster.WaitForKeyStatus("three mirrors are current", func(status keyapi.Status) bool { return status.Archive.CountCurrentMirrors() == 3 })
	waitForVerdicts(audit.VerdictRecovered, mirrors[0])
	// The stopped node's mirror stays as it was before the erasure.
	cluster.ListNodes(wire.RoleStorage)[0].Stop()
	cluster.EraseUsers("halina")
	waitForVerdicts(audit.VerdictErased, mirrors...)
}
