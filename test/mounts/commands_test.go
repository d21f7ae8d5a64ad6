package mounts

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

// describeState returns what the mistaken commands must leave unchanged.
func (f *fixture) describeState() string {
	return f.RunCLI("events") + f.RunCLI("policy") + f.RunCLI("backup", "list", "--json") + f.RunCLI("erasure", "list") + f.RunCLI("hold", "list")
}

func TestMistakenCommandsFailAndChangeNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, false)
	f.addUsers("marek", "zofia", "4812", "503", "481", "000481")
	f.CreateUsers("halina", "olek")
	directory := t.TempDir()
	for name, content := range map[string]string{
		"marek.txt": "marek\n", "zofia.txt": "zofia\n", "halina.txt": "halina\n", "numbers.txt": "502\n503\n504\n",
		"truncated.csv": "user_id,reason\n503,request\n4812", "joined.csv": "user_id,ticket_id\n4812,501\nticket_id,user_id\n503,4812\n",
		"zeros.txt": "481\n4812\n", "halina.json": string(f.EraseUsers("halina")[0]),
	} {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	f.RunCLI("receipt", "export", "--file", directory+"/halina.txt", "--output", directory+"/export")
	f.RunCLI("hold", "set", "zofia")
	f.RunCLI("erase", "olek", "--after", "30d", "--yes")
	f.RunCLI("backup", "create")
	f.RunCLI("backup", "create")
	status, err := f.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	keyNode := f.GetNode("key-1")
	expand := strings.NewReplacer("DIR", directory, "BACKUP", status.Backup.LastID, "TOKEN", keyNode.GetFlag("--token-file"), "DATA", keyNode.DataDirectory,
		"SEAL", keyNode.SealDirectory, "CLUSTER", f.Directory, "ADMIN", f.AccessKey.ID, "EMPTY", "").Replace
	expectedState := f.describeState()

	for _, test := range []struct{ commandLine, expectedError string }{
		// An unset variable leaves a flag without its value.
		{"erase marek --reference --dry-run --yes", "value is missing"},
		{"erase marek --reference --after=30d --yes", "value is missing"},
		{"erasure cancel --access-key EMPTY", "is empty"},
		{"backup restore BACKUP --user EMPTY --overwrite --yes", "is empty"},
		{"receipt verify DIR/halina.json --user EMPTY", "is empty"},
		{"erasure cancel --file EMPTY --access-key ADMIN", "is empty"},
		{"hold list --file EMPTY", "is empty"},
		{"backup restore EMPTY --all --overwrite --yes", "is empty"},
		// A second value would replace the first.
		{"erase --file DIR/zofia.txt --file DIR/marek.txt --yes", "takes one value"},
		{"erase marek --after 30d --after 0 --yes", "takes one value"},
		{"hold set --file DIR/zofia.txt --file DIR/marek.txt", "takes one value"},
		{"erasure cancel --file DIR/marek.txt --file DIR/zofia.txt", "takes one value"},
		{"receipt reconcile --file DIR/marek.txt --file DIR/halina.txt --export DIR/export", "takes one value"},
		{"receipt verify DIR/halina.json --user marek --user halina", "takes one value"},
		// The list is wrong.
		{"erase --file DIR/truncated.csv --column user_id --yes", "line 3"},
		{"erase --file DIR/joined.csv --column user_id --yes", "second header"},
		{"erase --file DIR/numbers.txt --yes", "never existed"},
		{"erase --file DIR/zeros.txt --yes", "user 000481 with fewer leading zeros"},
		{"erase --file DIR/zeros.txt --yes --include-unknown", "fewer leading zeros"},
		{"hold set --file DIR/zeros.txt", "fewer leading zeros"},
		{"erasure cancel --file DIR/zeros.txt", "fewer leading zeros"},
		{"backup restore BACKUP --file DIR/zeros.txt --overwrite --yes", "fewer leading zeros"},
		{"erase marek --dry-run false --yes", "never existed"},
		{"erase marek --after 30 --yes", "expected numbers with the units"},
		{"hold release zofia marek --yes", "never held"},
		{"erasure cancel halina", "not cancelled"},
		// Nobody confirms.
		{"erase marek", "not confirmed"},
		{"hold release zofia", "not confirmed"},
		{"backup prune --keep-last 1", "not confirmed"},
		{"backup restore BACKUP --all --overwrite", "not confirmed"},
		{"policy --backup-retention 35m", "not confirmed"},
		{"policy --backup-repository DIR/other", "not confirmed"},
		{"policy --minimum-erasure-delay 30d", "not confirmed"},
		{"key-service confirm-archive --token-file TOKEN", "not confirmed"},
		// The target is wrong.
		{"node remove key-1 --force", "still a member"},
		{"node remove storage-1", "drain it first"},
		{"node remove gateway-1", "no gateway would be up"},
		{"node drain storage-1", "add a node first"},
		{"node confirm storage-1", "not a member"},
		{"node confirm key-1 --destroyed", "no abandoned seal store"},
		{"node safe-to-stop key-1,key-2", "not found"},
		{"policy --backup-repository SEAL --yes", "expected it to be empty"},
		{"access-key revoke ADMIN", "last with the admin permission"},
		{"token revoke 0123456789abcdef", "not found"},
		{"key-service recover --token-file TOKEN --data-dir DATA --seal-store file --seal-dir SEAL", "in use"},
		{"init --dir CLUSTER/tokens --key-nodes key-1=127.0.0.1:1 --backup-repository none", "not empty"},
	} {
		arguments := strings.Fields(test.commandLine)
		for index, argument := range arguments {
			arguments[index] = expand(argument)
		}
		if result := f.TryCLI(arguments...); result.ExitCode == 0 || !strings.Contains(result.Stderr, test.expectedError) {
			t.Errorf("%s = %+v, expected a failure with %q", test.commandLine, result, test.expectedError)
		}
	}
	if state := f.describeState(); state != expectedState {
		t.Errorf("the state is:\n%s\nexpected:\n%s", state, expectedState)
	}
	f.requireObjects()
}
