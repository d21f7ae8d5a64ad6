package audit_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestReceiptCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		harness.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	cluster.CreateUsers("halina", "marek", "zofia")
	cluster.EraseUsers("halina")
	first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
	cluster.RunCLI("receipt", "export", "halina", "--output", first, "--full")
	cluster.EraseUsers("zofia", "never-created")
	closed := writeFile("closed.csv", "\ufeffclosed_on;user_id\r\n2027-01-04;halina\r\n\r\n2027-01-05;zofia\r\n2027-01-05;never-created\r\n")
	cluster.RunCLI("receipt", "export", "--file", closed, "--column", "user_id", "--output", second)

	for _, flag := range []string{"--yes", "--dry-run"} {
		if result := cluster.TryCLI("erase", "marek", "halina", "never-created", "typo", flag); result.ExitCode != 1 ||
			!strings.Contains(result.Stderr, "2 users (never-created, typo) of the 4 listed never existed") {
			t.Errorf("erase %s with unknown IDs = %+v, expected a refusal", flag, result)
		}
	}

	issued := cluster.RunCLI("receipt", "get", "halina")
	valid, altered := writeFile("valid.json", issued), writeFile("altered.json", strings.Replace(issued, "halina", "marek", 1))
	unknown := writeFile("unknown.json", cluster.RunCLI("receipt", "get", "never-created"))
	trust := writeFile("trust.json", cluster.RunCLI("receipt", "trust"))
	tpmTrust := writeFile("tpm.json", cluster.RunCLI("receipt", "trust", "--require-tpm"))
	for _, testCase := range []struct {
		arguments      []string
		expectedStatus int
		expectedText   string
	}{
		{[]string{"get", "marek"}, 1, "marek"},
		{[]string{"get", "Not Valid"}, 2, "Not Valid"},
		{[]string{"verify", valid}, 0, "file seal store"},
		{[]string{"verify", first + "/full-receipts.jsonl", "--trust", trust, "--user", "halina"}, 0, "Valid receipt"},
		{[]string{"verify", valid, "--user", "marek"}, 1, `expected "marek"`},
		{[]string{"verify", valid, "--trust", tpmTrust}, 1, "TPM"},
		{[]string{"verify", unknown}, 1, "never existed"},
		{[]string{"verify", unknown, "--allow-unknown"}, 0, "never been created"},
		{[]string{"verify", altered}, 1, "is not valid"},
		{[]string{"export", "halina", "--output", first}, 1, "not empty"},
		{[]string{"reconcile", "--file", closed, "--column", "user_id", "--export", second, "--checkpoint", valid}, 1, "unknown  never-created"},
		{[]string{"reconcile", "--file", closed, "--column", "user_id", "--export", second, "--allow-unknown"}, 0, "0 missing, 1 unknown"},
		{[]string{"reconcile", "never-created", "--export", second, "--checkpoint", first + "/checkpoint.txt"}, 1, "never existed"},
		{[]string{"reconcile", "halina", "marek", "--export", second, "--csv"}, 1, "marek,missing"},
		{[]string{"reconcile", "halina", "--export", first, "--checkpoint", second + "/checkpoint.txt"}, 1, "inconsistent"},
	} {
		result := cluster.TryCLI(append([]string{"receipt"}, testCase.arguments...)...)
		if result.ExitCode != testCase.expectedStatus || !strings.Contains(result.Stdout+result.Stderr, testCase.expectedText) {
			t.Errorf("receipt %v = %+v, expected status %d and %q", testCase.arguments, result, testCase.expectedStatus, testCase.expectedText)
		}
	}
}
