package migration_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestUnreadableObjectsOfOneUserDoNotStopTheRun(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for index := range 150 {
		harness.RequireNoError(t, f.putSource(fmt.Sprint("anna/denied-", index), []byte("note")))
	}
	harness.RequireNoError(t, f.putSource("zofia/note", []byte("note")))
	f.insertProxy()
	f.alterResponse.Store(new(func(response *http.Response) {
		if strings.Contains(response.Request.URL.Path, "/anna/denied-") {
			response.StatusCode = http.StatusForbidden
		}
	}))
	outcome := f.cluster.TryCLI(f.listArguments("--concurrency", "1")...)
	_, err := f.target.Get(t.Context(), "zofia", "note")
	if outcome.ExitCode != 1 || strings.Contains(outcome.Stderr, "failures in a row") || err != nil {
		t.Errorf("migrate = %+v, GetObject() = %v, expected exit code 1 and the second user's note", outcome, err)
	}
}
