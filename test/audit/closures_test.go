package audit_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/cli/offline"
	"github.com/harbornote/shredstore/test/harness"
)

// TestOfflineCommandsReadUTF16AndClosureDates gives the command tree of the Windows build the files of a real
// cluster, as Windows PowerShell saves them.
func TestOfflineCommandsReadUTF16AndClosureDates(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	directory := t.TempDir()
	saveAsUTF16 := func(name, content string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(content, "\n", "\r\n"))
		harness.RequireNoError(t, err)
		path := filepath.Join(directory, name)
		harness.RequireNoError(t, os.WriteFile(path, []byte(encoded), 0o600))
		return path
	}
	cluster.CreateUsers("halina", "marek", "zofia", "piotr", "olga")
	cluster.RunCLI("hold", "set", "zofia")
	cluster.RunCLI("erase", "zofia", "--yes")
	cluster.RunCLI("erase", "piotr", "olga", "--after", "30d", "--yes")
	cluster.RunCLI("erasure", "cancel", "olga")
	cluster.EraseUsers("halina", "marek")
	today := time.Now().UTC().Format(time.DateOnly)
	closed := saveAsUTF16("closed.csv", "user_id;closed\nhalina;"+today+"\nmarek;01/02/2020\nzofia;"+today+"\npiotr;"+today+"\nolga;"+today+"\n")
	export, reportPath := filepath.Join(directory, "export"), filepath.Join(directory, "report.html")
	cluster.RunCLI("receipt", "export", "--file", closed, "--column", "user_id", "--output", export)
	checkpoint, err := os.ReadFile(filepath.Join(export, "checkpoint.txt"))
	harness.RequireNoError(t, err)
	trustResult := cluster.TryCLI("receipt", "trust")
	trust := saveAsUTF16("trust.json", trustResult.Stdout)
	fingerprint := regexp.MustCompile(`fingerprint:( [0-9a-f]{4}){16}`).FindString(trustResult.Stderr)
	if fingerprint == "" {
		t.Fatalf("receipt trust printed no fingerprint: %+v", trustResult)
	}

	// PowerShell reads a program's output in the console's code page.
	issued, err := charmap.CodePage437.NewDecoder().String(cluster.RunCLI("receipt", "get", "halina"))
	harness.RequireNoError(t, err)

	reconcile := func(arguments ...string) []string {
		return append([]string{"reconcile", "--file", closed, "--column", "user_id", "--export", export, "--date-column", "closed"}, arguments...)
	}
	for _, testCase := range []struct {
		arguments       []string
		expectedStatus  int
		expectedPattern string
	}{
		{[]string{"verify", saveAsUTF16("halina.json", issued)}, 0, "(?s)Valid receipt.*" + fingerprint},
		{reconcile(), 1, "line 3: .*pass --date-order"},
		{reconcile("--date-order", "ymd"), 2, "expected dmy or mdy"},
		{reconcile("--time-zone", "Warsaw"), 2, "Europe/Warsaw"},
		{reconcile("--html", closed), 2, "ends in .html"},
		{[]string{"reconcile", "halina", "--date-column", "closed"}, 2, "needs --file"},
		{
			reconcile("--date-order", "dmy", "--time-zone", "Europe/Warsaw", "--deadline", "30d", "--html", reportPath,
				"--checkpoint", saveAsUTF16("checkpoint.txt", string(checkpoint))), 1,
			`late +marek  closed 2020-02-01T22:59:59.*\nmissing  zofia .*not signed: .*legal hold since.*\nmissing  piotr .*not signed: scheduled.*\n` +
				`missing  olga .*not signed: a request was cancelled.*\n5 accounts: 1 complete(?s:.*)` + fingerprint,
		},
	} {
		var output bytes.Buffer
		arguments := append(append([]string{"receipt"}, testCase.arguments...), "--trust", trust)
		status := console.Run(t.Context(), offline.NewRootCommand(), arguments, nil, &output, &output)
		if status != testCase.expectedStatus || !regexp.MustCompile(testCase.expectedPattern).Match(output.Bytes()) {
			t.Errorf("%v: status %d, expected %d and %q in:\n%s", arguments, status, testCase.expectedStatus, testCase.expectedPattern, &output)
		}
	}
	if page, err := os.ReadFile(reportPath); err != nil || !bytes.Contains(page, []byte("Exceptions: 4 of 5")) {
		t.Errorf("error = %v, HTML report:\n%s", err, page)
	}
	harness.RequireNoError(t, os.RemoveAll(export))
	failed := cluster.TryCLI("receipt", "reconcile", "halina", "--export", export, "--html", reportPath)
	if page, _ := os.ReadFile(reportPath); failed.ExitCode != 1 || !bytes.Contains(page, []byte("failed, so nothing is verified")) {
		t.Errorf("after %+v the HTML report is:\n%s", failed, page)
	}
	for _, arguments := range [][]string{{"--deadline", "24"}, {"--checkpoint", ""}, {"--json", "--csv"}, {"--unknown"}, {""}} {
		harness.RequireNoError(t, os.WriteFile(reportPath, []byte("an earlier report"), 0o600))
		failed = cluster.TryCLI(append(append([]string{"receipt", "reconcile", "halina"}, arguments...), "--html", reportPath)...)
		if page, _ := os.ReadFile(reportPath); failed.ExitCode != 2 || !bytes.Contains(page, []byte("failed, so nothing is verified")) {
			t.Errorf("%q: after %+v the HTML report is:\n%s", arguments, failed, page)
		}
	}
}
