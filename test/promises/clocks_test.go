package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// buildSkewedExecutable builds the unchanged product with a time.Now that adds the offset of testdata/clockoffset.go.
func buildSkewedExecutable(t *testing.T) string {
	const clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time").Output()
	harness.RequireNoError(t, err)
	packageDirectory, outputDirectory := strings.TrimSpace(string(output)), t.TempDir()
	source, err := os.ReadFile(filepath.Join(packageDirectory, "time.go"))
	if !bytes.Contains(source, []byte(clockRead)) {
		t.Fatalf("time.go lacks %q (error: %v)", clockRead, err)
	}
	sourcePath, overlayPath := filepath.Join(outputDirectory, "time.go"), filepath.Join(outputDirectory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(packageDirectory, "time.go"): sourcePath, filepath.Join(packageDirectory, "clockoffset.go"): "testdata/clockoffset.go",
	}})
	source = bytes.Replace(source, []byte(clockRead), []byte(clockRead+"\tsec += *clockOffsetSeconds\n"), 1)
	harness.RequireNoError(t, errors.Join(err, os.WriteFile(sourcePath, source, 0o600), os.WriteFile(overlayPath, overlay, 0o600)))
	executable, err := harness.BuildExecutable("shredstore-skewed", "-overlay", overlayPath)
	harness.RequireNoError(t, err)
	return executable
}

func getClockFile(node *harness.Node) string {
	return filepath.Dir(node.LogFile) + "-clock-" + node.Name
}

func setClockOffset(t *testing.T, offset time.Duration, nodes ...*harness.Node) {
	for _, node := range nodes {
		file, err := os.OpenFile(getClockFile(node), os.O_WRONLY|os.O_CREATE, 0o600) // Truncation would end the node's mapping.
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, errors.Join(binary.Write(file, binary.NativeEndian, int64(offset.Seconds())), file.Close()))
	}
}

// A wrong clock on a minority may cost time, but must start no erasure early and delete no object.
func TestPromisesHoldUnderClockSkew(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	executable := buildSkewedExecutable(t)
	cluster := harness.New(t, harness.Options{PartitionCount: 4})
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		setClockOffset(t, 0, node)
		node.Command = append([]string{"env", "CLOCK_OFFSET_FILE=" + getClockFile(node), executable}, node.Command[1:]...)
	}
	c := startLoad(t, cluster, smallPurgeSize)
	setClockOffset(t, 10*time.Minute, c.GetNode("gateway-1"))
	setClockOffset(t, -10*time.Minute, c.GetNode("gateway-2"))
	// Node certificates are valid for 30 days, so a node that is 20 days ahead keeps its connections.
	for round, offset := range []time.Duration{-10 * time.Minute, 20 * day, 400 * day, -400 * day} {
		keyNodes, storageNode := c.chooseMinority(round)[:2], c.choosePartitionLeader()
		setClockOffset(t, offset, keyNodes...)
		c.waitForProgress("the clocks of the key leader and a follower step by " + offset.String())
		time.Sleep(failoverTime)
		setClockOffset(t, offset, storageNode)
		c.waitForDetection("the clock of a partition leader steps too")
		if output := c.RunCLI("status"); strings.Contains(output, "clock differs") != (offset.Abs() > day) {
			t.Errorf("status at an offset of %s:\n%s", offset, output)
		}
		setClockOffset(t, 0, append(keyNodes, storageNode)...)
		c.waitForRepair()
		// Until these nodes have reported again, the leader would add their wrong clocks to those of the next round.
		c.WaitForKeyStatus("no clock counts as wrong", func(status keyapi.Status) bool {
			return !slices.ContainsFunc(status.Members, func(member keyapi.MemberStatus) bool { return member.HasWrongClock })
		})
	}

	setClockOffset(t, 20*day, c.GetNode("gateway-2"))
	c.waitForProgress("a gateway is 20 days ahead")
	setClockOffset(t, 0, c.GetNode("gateway-2"))
	c.requireValidRecord(evidenceSuspendedRequests, evidenceCancellations, evidenceHolds)

	// This follows the load, because it makes a gateway cache keys that no client has asked it for.
	setClockOffset(t, 20*day, c.GetNode("gateway-2"))
	defaults := []byte(`{"Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 7}}]}`)
	if !c.workload.clients[0].callAdminRoute(t.Context(), "bucket-defaults", defaults, new(any)) {
		t.Fatal("setting the default rules failed")
	}
	testutil.WaitUntil(t, harness.Timeout, "the gateway that is ahead refuses to apply the rules", func() bool {
		return bytes.Contains(c.GetNode("gateway-2").ReadLogTail(), []byte("clock differs"))
	})
	setClockOffset(t, 0, c.GetNode("gateway-2"))
	harness.RequireNoError(t, c.workload.reread(t.Context(), false))
	c.requireValidRecord()
	requireViolations(t, c.inspectDisks())
}
