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
	harness.WaitUntil(t, "the blob disk is full", func() error {
		status, err := cluster.Client.GetNode(t.Context(), full.Name)
		if err == nil && !status.BlobDisks[0].IsFull {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	})
	response, err := cluster.Client.CheckSafeToStop(t.Context(), peer)
	harness.RequireNoError(t, err)
	for _, expected := range []string{"whose disk is full", "uploads would fail"} {
		if !strings.Contains(fmt.Sprint(response.Reasons), expected) {
			t.Errorf("stopping %s gives %+v, expected the reason %q", peer, response, expected)
		}
	}
	if output := cluster.RunCLI("status"); !strings.Contains(output, "Disk of "+full.Name+":") {
		t.Errorf("status does not name the full disk:\n%s", output)
	}
	cluster.RunCLI("node", "safe-to-stop", full.Name)
}
