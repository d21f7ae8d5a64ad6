package schedules

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestExportHasALiveVersionThatIsReplacedDuringItsDownload(t *testing.T) {
	f := startWithUsers(t, "halina")
	original, replacement := bytes.Repeat([]byte("a"), 5<<20), bytes.Repeat([]byte("b"), 5<<20)
	harness.RequireNoError(t, f.gateways[0].Put(t.Context(), "halina", noteName, original))
	f.RunCLI("hold", "set", "halina")
	f.expectCLI("hold export halina --kept-only --output "+filepath.Join(t.TempDir(), "kept"), 0, "Saved 0 versions")

	gateway := httputil.NewSingleHostReverseProxy(testutil.RequireValue(url.Parse(f.ListNodes(wire.RoleGateway)[0].S3URL)))
	var overwrite sync.Once
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if offset := r.URL.Query().Get("offset"); offset != "" && offset != "0" {
			overwrite.Do(func() {
				if err := f.gateways[0].Put(t.Context(), "halina", noteName, replacement); err != nil {
					t.Errorf("overwrite the object: %v", err)
				}
			})
		}
		gateway.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	directory := filepath.Join(t.TempDir(), "held")
	command := f.NewCommand(f.Executable, "hold", "export", "halina", "--output", directory)
	command.Env = append(command.Env, "SHREDSTORE_ENDPOINTS="+proxy.URL)
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "Saved 1 versions") {
		t.Fatalf("hold export printed %q, %v, expected one version", output, err)
	}
	if content := testutil.RequireValue(os.ReadFile(filepath.Join(directory, "00000001"))); !bytes.Equal(content, original) {
		t.Errorf("the file has %d of the %d original bytes", bytes.Count(content, []byte("a")), len(original))
	}
	f.expectKeptVersions("halina", original, replacement)
}
