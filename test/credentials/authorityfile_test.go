package credentials

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNewNodeDoesNotStartBesideADamagedAuthorityFile(t *testing.T) {
	cluster, _ := startFromInit(t)
	token, tokenFile := readToken(t, cluster, wire.RoleGateway), filepath.Join(t.TempDir(), "gateway.token")
	token.Settings.BackupRepository = t.TempDir()
	harness.RequireNoError(t, node.WriteTokenFile(tokenFile, token))
	harness.RequireNoError(t, os.WriteFile(filepath.Join(token.Settings.BackupRepository, "authority-"+token.Settings.ClusterID.String()), []byte("{"), 0o600))
	result := cluster.TryCLI("serve", "--role", "gateway", "--token-file", tokenFile, "--listen", "127.0.0.1:0", "--s3-listen", "127.0.0.1:0",
		"--name", "gateway-new", "--allow-swap", "--allow-unwiped-keys")
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "the authority file in the backup repository is unusable") {
		t.Errorf("serve = %+v, expected a refusal", result)
	}
}
