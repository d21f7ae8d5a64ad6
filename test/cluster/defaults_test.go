package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNodesDisableCoreDumps(t *testing.T) {
	t.Parallel()
	for _, node := range harness.Start(t, harness.Options{}).ListNodes(wire.AllRoles) {
		for name, pattern := range map[string]string{"limits": `Max core file size +0 +0 `, "coredump_filter": `^0+\n`} {
			content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.PID, name))
			if harness.RequireNoError(t, err); !regexp.MustCompile(pattern).Match(content) {
				t.Errorf("%s of %s = %q, expected a match of %q", name, node.Name, content, pattern)
			}
		}
	}
}

func TestErasureWithUnknownQueryParameterChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	postUsers := func(path string) int {
		body := strings.NewReader("\uFEFF" + `{"users": ["halina"]}`) // as a Windows editor saves it
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.ListEndpoints()[0]+"/_shredstore/v1/"+path, body)
		harness.RequireNoError(t, err)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		credentials := aws.Credentials{AccessKeyID: cluster.AccessKey.ID, SecretAccessKey: cluster.AccessKey.Secret}
		harness.RequireNoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	if status := postUsers("users"); status != http.StatusOK {
		t.Fatalf("POST users: status = %d, expected 200", status)
	}
	if status := postUsers("erasures?dry_run=true"); status != http.StatusBadRequest {
		t.Errorf("POST erasures?dry_run=true: status = %d, expected 400", status)
	}
	harness.RequireNoError(t, cluster.NewS3Client(0).Put(t.Context(), "halina", "note", nil))
}

func TestDevRefusesPortsOfRunningCluster(t *testing.T) {
	running := startDev(t, harness.GetExecutable(t), filepath.Join(t.TempDir(), "cluster"))
	// With the same tokens, the running nodes would pass every probe of the copy.
	directory := t.TempDir()
	harness.CopyDirectory(t, filepath.Join(running.directory, "tokens"), filepath.Join(directory, "tokens"))
	requireRefusal(t, "--base-port", slices.Concat(running.command.Args[1:], []string{"--dir", directory, "--seal-dir", t.TempDir()})...)
	running.stop()
}

func TestDevKeepsForeignFiles(t *testing.T) {
	for _, name := range []string{"env", "cluster.json", "trust.json"} {
		path := filepath.Join(t.TempDir(), name)
		harness.RequireNoError(t, os.WriteFile(path, []byte("mine"), 0o600))
		requireRefusal(t, path, "dev", "--dir", filepath.Dir(path), "--seal-dir", t.TempDir())
		if content, err := os.ReadFile(path); string(content) != "mine" {
			t.Errorf("%s = %q, error = %v, expected it unchanged", name, content, err)
		}
	}
}

func TestDevStopsCleanlyWhenTerminalCloses(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the test runs under nohup, which dev would inherit")
	}
	run := startDev(t, harness.GetExecutable(t), filepath.Join(t.TempDir(), "cluster"))
	harness.RequireNoError(t, errors.Join(run.command.Process.Signal(syscall.SIGHUP), run.command.Wait()))
}

func TestStorageNodeWithNameOfRunningNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	second := cluster.DescribeNode(wire.RoleStorage, cluster.StorageNodeCount)
	requireRefusal(t, "is running at", append(second.Command[1:], "--name", "storage-1")...)
	harness.WaitUntil(t, "the cluster is intact", cluster.CheckRepaired)
}

func TestGatewayRefusesNegativeLimits(t *testing.T) {
	for _, flag := range []string{"--upload-expiry=-1h", "--key-cache-users=-1", "--listing-cache-bytes=-1", "--chunk-cache-bytes=-1"} {
		requireRefusal(t, "must not be negative", "serve", "--role", "gateway", "--token-file", os.DevNull, flag)
	}
}

// requireRefusal requires that shredstore fails with message in its output.
func requireRefusal(t *testing.T, message string, arguments ...string) {
	t.Helper()
	executable := harness.GetExecutable(t)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), message) {
		t.Fatalf("shredstore %v: error = %v, output = %q, expected a failure with %q", arguments, err, output, message)
	}
}
