package migration_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestKnownIssueUnreadableObjectsOfOneUserStopTheRun(t *testing.T) {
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
	isStopped := strings.Contains(outcome.Stderr, "failures in a row")
	if outcome.ExitCode != 1 || isStopped != (harness.GetErrorCode(err) == "NoSuchKey") {
		t.Fatalf("migrate = %+v, GetObject() = %v, expected exit code 1, and the second user's note unless the run has stopped", outcome, err)
	}
	testutil.ExpectKnownIssue(t, "K32", isStopped, "GetObject() of the second user's note = %v", err)
}
