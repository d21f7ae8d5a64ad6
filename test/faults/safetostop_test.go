package faults

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

// lagReasonPattern matches the refusals that result from a replica that lags, or a node that misses a probe.
var lagReasonPattern = regexp.MustCompile(`^\d+ (partitions, such as partition \d+, would lack a healthy|volumes, such as volume \S+, would lack a current) majority$`)

// checkSafeToStop runs `node safe-to-stop`, and returns its reasons without those of lagReasonPattern.
// err is set only if the command got no answer.
func checkSafeToStop(t *testing.T, cluster *harness.Cluster, name string) (reasons []string, hasLag bool, err error) {
	t.Helper()
	result := cluster.TryCLI("node", "safe-to-stop", "--check-only", name)
	if result.Stdout == "" && result.ExitCode != 0 {
		return nil, false, fmt.Errorf("result = %+v", result)
	}
	lines := strings.Split(strings.TrimSpace(result.Stdout), "\n- ")
	expectedVerdict, expectedExitCode := "Safe to stop: yes", 0
	if len(lines) > 1 {
		expectedVerdict, expectedExitCode = "Safe to stop: no", 1
	}
	if lines[0] != expectedVerdict || result.ExitCode != expectedExitCode {
		t.Fatalf("result = %+v, expected %q and exit code %d", result, expectedVerdict, expectedExitCode)
	}
	reasons = slices.DeleteFunc(lines[1:], lagReasonPattern.MatchString)
	return reasons, len(reasons) < len(lines)-1, nil
}

func TestNearlyFullNodeIsNamedAndNotReliedOn(t *testing.T) {
	cluster, full, _ := startWithMemoryDisk(t, 3, noteBytes)
	const peer = "storage-2"
	full.FillDisk(220 << 20)
	harness.WaitUntil(t, "the record disk and the blob disk are full", func() error {
		status, err := cluster.Client.GetNode(t.Context(), full.Name)
		if err == nil && (!status.IsDiskFull || !status.BlobDisks[0].IsFull) {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	})
	recordReasonPattern := regexp.MustCompile(`^writes to partition \d+ would depend on node "` + full.Name + `", whose disk is full$`)
	isUploadReason := func(reason string) bool { return strings.HasPrefix(reason, "uploads would fail") }
	harness.WaitUntil(t, "the refusal names both full disks", func() error {
		reasons, hasLag, err := checkSafeToStop(t, cluster, peer)
		if err != nil {
			return err
		}
		isUnexpected := func(reason string) bool { return !recordReasonPattern.MatchString(reason) && !isUploadReason(reason) }
		// If the full node misses a heartbeat, the partitions' majority is the reason instead of its disk.
		if slices.ContainsFunc(reasons, isUnexpected) || !hasLag && !slices.ContainsFunc(reasons, recordReasonPattern.MatchString) {
			t.Fatalf("stopping %s gives the reasons %q, expected the full disk of %s", peer, reasons, full.Name)
		}
		// If the blob disk of peer misses its probe, uploads do not count as depending on it, and no reason shows that.
		if len(reasons) < 2 {
			return fmt.Errorf("stopping %s gives the reasons %q, expected records and uploads", peer, reasons)
		}
		return nil
	})
	downPattern := regexp.MustCompile(`(?m)^` + full.Name + ` +storage +\S+ +\S+ +no `)
	harness.WaitUntil(t, "status names the full disk", func() error {
		result := cluster.TryCLI("status")
		if result.ExitCode != 0 || downPattern.MatchString(result.Stdout) {
			return fmt.Errorf("result = %+v", result)
		} else if !strings.Contains(result.Stdout, "Disk of "+full.Name+":") {
			t.Fatalf("status does not name the full disk:\n%s", result.Stdout)
		}
		return nil
	})
	harness.WaitUntil(t, full.Name+" is safe to stop", func() error {
		reasons, hasLag, err := checkSafeToStop(t, cluster, full.Name)
		if len(reasons) > 0 {
			t.Fatalf("stopping %s gives the reasons %q, expected none", full.Name, reasons)
		} else if hasLag {
			return fmt.Errorf("a peer of %s lags or has missed a probe", full.Name)
		}
		return err
	})
}
