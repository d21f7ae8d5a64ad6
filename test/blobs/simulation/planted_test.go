package simulation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	apiDirectory      = "internal/api/blobapi/"
	protocolDirectory = "internal/storage/blob/protocol/"
	plannerDirectory  = "internal/controller/volumes/"
)

// plantedBug removes one rule from the code that nodes run.
type plantedBug struct{ name, path, original, replacement string }

var plantedBugs = []plantedBug{
	{"write is not checked again after its sync", protocolDirectory + "replica.go",
		"\treturn r.checkWrite(target, id)\n}", "\treturn nil\n}"},
	{"deletion is not checked again after its sync", protocolDirectory + "decisions.go",
		"\t_, err := r.checkAssigned(target)\n\treturn err", "\treturn nil"},
	{"listing ignores the generation", protocolDirectory + "listing.go",
		"r.getAssignment().CheckTarget(target); err != nil", "r.getAssignment().CheckTarget(target); err != nil && r.getAssignment().Disk == 0"},
	{"source counts although a copy failed", protocolDirectory + "synchronize.go",
		" && r.containsListing(listing) {", " {"},
	{"unassigned replica goes although a member lacks its chunks", protocolDirectory + "synchronize.go",
		" && !r.progress.HasUnmergedEntries && ", " && "},
	{"unassigned replica goes although a member did not answer", protocolDirectory + "synchronize.go",
		" && !slices.Contains(listings, nil))", ")"},
	{"quorum ignores the move in progress", apiDirectory + "volume.go",
		" && (v.Incoming == 0 || v.FinishMove().HasQuorum(disks))", ""},
	{"one source suffices", apiDirectory + "volume.go",
		".Count() < v.GetMajority()", ".Count() <= v.GetMajority()"},
	{"move finishes on an earlier generation's copy", plannerDirectory + "sealed.go",
		"disk.isLive && replica.SyncedGeneration == v.Generation", "disk.isLive && replica.SyncCount > 0"},
	{"recovered volume is retired", plannerDirectory + "sealed.go",
		"!v.IsRecovered && v.isEmpty()", "v.isEmpty()"},
	{"reopened volume stays complete", plannerDirectory + "opening.go",
		"blobapi.VolumeOpen, v.Generation+1, 0", "blobapi.VolumeOpen, v.Generation+1, v.Complete"},
	{"rollback is not noticed", plannerDirectory + "command.go",
		" || request.Sequence < disk.Watermark", ""},
	{"outdated plan is applied", plannerDirectory + "command.go",
		"current != nil && current.Revision == change.Revision", "current != nil"},
}

var plantedAdoptionBugs = []plantedBug{
	{"late deletion overrides an adoption", protocolDirectory + "decisions.go",
		"return decision.Supersedes(x.stamped[decision.Upload[0]][position])",
		"known := x.stamped[decision.Upload[0]][position]\nreturn decision.Supersedes(known) || (known.IsAdoption && !decision.IsAdoption)"},
	{"adoption does not verify its chunks", protocolDirectory + "decisions.go",
		"r.checkIntact(chunks, verify)", "r.checkIntact(nil, verify)"},
	{"repair does not copy adoptions", protocolDirectory + "decisions.go",
		"decisions, listing.Decisions, ", "decisions, "},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	checkPlantedBugs(t, "^TestSimulation$", plantedBugs)
	checkPlantedBugs(t, "^TestSimulationWithRestores$", plantedAdoptionBugs)
}

func checkPlantedBugs(t *testing.T, testPattern string, bugs []plantedBug) {
	root := testutil.RequireValue(filepath.Abs("../../.."))
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			path, directory := filepath.Join(root, bug.path), t.TempDir()
			source := string(testutil.RequireValue(os.ReadFile(path)))
			if count := strings.Count(source, bug.original); count != 1 {
				t.Fatalf("%s contains %q %d times, expected once", bug.path, bug.original, count)
			}
			changedPath, overlayPath := filepath.Join(directory, "changed.go"), filepath.Join(directory, "overlay.json")
			testutil.RequireNoError(t, os.WriteFile(changedPath, []byte(strings.Replace(source, bug.original, bug.replacement, 1)), 0o600))
			overlay := testutil.RequireValue(json.Marshal(map[string]any{"Replace": map[string]string{path: changedPath}}))
			testutil.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", testPattern, "-seeds", "600").CombinedOutput()
			_, description, isCaught := strings.Cut(string(output), violationPrefix)
			if !isCaught {
				t.Fatalf("the simulation found no violation:\n%s", output)
			}
			t.Logf("%.120s", description)
		})
	}
}
