package faults

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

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
	// A node that misses a probe changes the reasons, but no answer may permit the stop.
	harness.WaitUntil(t, "the refusal names the full disk", func() error {
		response, err := cluster.Client.CheckSafeToStop(t.Context(), peer)
		if err != nil {
			return err
		} else if response.IsSafe {
			t.Fatalf("%s is safe to stop while the disk of %s is full", peer, full.Name)
		}
		for _, expected := range []string{"whose disk is full", "uploads would fail"} {
			if !strings.Contains(fmt.Sprint(response.Reasons), expected) {
				return fmt.Errorf("stopping %s gives %+v, expected the reason %q", peer, response, expected)
			}
		}
		return nil
	})
	if output := cluster.RunCLI("status"); !strings.Contains(output, "Disk of "+full.Name+":") {
		t.Errorf("status does not name the full disk:\n%s", output)
	}
	// A replica on a peer that lags is a valid reason to refuse.
	harness.WaitUntil(t, full.Name+" is safe to stop", func() error {
		if result := cluster.TryCLI("node", "safe-to-stop", full.Name); result.ExitCode != 0 {
			return fmt.Errorf("result = %+v", result)
		}
		return nil
	})
}
