package devcluster

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestOnlyACopyWithTheMarkerIsConfirmed(t *testing.T) {
	for name, test := range map[string]struct{ isCopy, hasMarker bool }{
		"chmod":                          {hasMarker: true},
		"copy with an empty mount point": {isCopy: true},
		"copy":                           {isCopy: true, hasMarker: true},
	} {
		t.Run(name, func(t *testing.T) {
			layout := testutil.RequireValue(Prepare(Options{
				Directory: t.TempDir(), SealDirectory: t.TempDir(), KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 4,
				GetAddresses: func(_ *Layout, _ wire.Role, index int) Addresses {
					address := fmt.Sprintf("127.0.0.1:%d", 9000+index)
					return Addresses{Listen: address, Advertise: address}
				},
			}))
			testutil.RequireNoError(t, os.MkdirAll(layout.BackupRepository, 0o700))
			if test.hasMarker {
				token := testutil.RequireValue(node.ReadTokenFile(node.GetTokenPath(layout.getTokenDirectory(), wire.RoleKey)))
				files := testutil.RequireValue(repository.Open(layout.BackupRepository))
				testutil.RequireNoError(t, repository.WriteMarker(t.Context(), files, token.Settings.ClusterID))
			}
			ctx, cancel := context.WithCancel(t.Context())
			cancel() // No leader runs, so a confirmation would never complete.
			var output strings.Builder
			testutil.RequireNoError(t, layout.confirmCopiedArchive(ctx, &output))

			time.Sleep(20 * time.Millisecond) // This exceeds the resolution of change times.
			path := layout.getSealRecordPath()
			testutil.RequireNoError(t, os.Chmod(path, 0o400))
			if test.isCopy {
				testutil.RequireNoError(t, os.WriteFile(path+".copy", testutil.RequireValue(os.ReadFile(path)), 0o600))
				testutil.RequireNoError(t, os.Rename(path+".copy", path))
			}
			err := layout.confirmCopiedArchive(ctx, &output)
			if expected := test.isCopy && test.hasMarker; strings.Contains(output.String(), "is a copy") != expected || (err != nil) != expected {
				t.Fatalf("output = %q, error = %v; expected a confirmation: %t", output.String(), err, expected)
			}
		})
	}
}
