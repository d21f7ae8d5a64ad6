package cluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/harbornote/shredstore/internal/wire"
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
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	arguments := slices.Concat(running.command.Args[1:], []string{"--dir", directory, "--seal-dir", t.TempDir()})
	if output, err := exec.CommandContext(ctx, running.executable, arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), "--base-port") {
		t.Errorf("second dev: error = %v, output = %q, expected a refusal that names --base-port", err, output)
	}
	running.stop()
}
