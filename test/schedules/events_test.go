package schedules

import (
	"bufio"
	"bytes"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestEventsSayWhoDidWhatAndKeepNothingOfAnErasedUser(t *testing.T) {
	const userID, reference = "halina-kowalska", "TICKET-4711"
	f := startWithUsers(t, userID)
	start, err := f.Client.ListEvents(t.Context(), "", 0)
	harness.RequireNoError(t, err)
	follower := f.NewCommand(f.Executable, "events", "--follow", "--after", start.Cursor)
	followed, err := follower.StdoutPipe()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, follower.Start())

	key, _ := f.newKey("read")
	f.RunCLI("access-key", "revoke", key.ID)
	token, err := f.Client.CreateToken(t.Context(), client.CreateTokenRequest{Role: "gateway"})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, f.Client.RevokeToken(t.Context(), token.ID))
	f.RunCLI("policy")
	f.RunCLI("policy", "--repair-delay", "1h")
	gateway := f.ListNodes(wire.RoleGateway)[1]
	gateway.Stop()
	f.RunCLI("node", "remove", gateway.Name)
	for _, commandLine := range []string{"erase --yes --after 1d", "erasure cancel", "hold set", "erase --yes"} {
		f.RunCLI(append(strings.Fields(commandLine), userID, "--reference", reference)...)
	}
	f.RunCLI("erase", "--yes", userID) // A retry is no event.
	before := f.listEvents("--after", start.Cursor)
	f.RunCLI("hold", "release", userID, "--yes")
	f.WaitForReceipts(userID)

	after, subject := f.listEvents("--after", start.Cursor), f.getSchedule(userID).Subject
	var types []string
	for index, event := range after {
		types = append(types, event.Type)
		source, _ := netip.ParseAddr(event.Source)
		if hasCaller := index < 11; (event.AccessKey == f.AccessKey.ID && source.IsLoopback()) != hasCaller || (event.Subject == subject) != (index >= 6) {
			t.Errorf("event %d = %+v has a wrong caller or subject", index, event)
		}
		if index >= 6 && index < len(before) && (before[index].Reference != reference || event.Reference != "" || event.ReferenceHash != before[6].ReferenceHash) {
			t.Errorf("event %d = %+v, and %+v before the erasure, expected that only the hash of the reference remains", index, event, before[index])
		}
	}
	expected := strings.Fields(`access_key_created access_key_revoked token_created token_revoked policy_changed node_removed
		erasure_requested erasure_cancelled hold_set erasure_requested hold_released erasure_started receipt_issued`)
	if !slices.Equal(types, expected) || after[0].Details["id"] != key.ID || after[4].Details["repair_delay_seconds"] != "3600" || after[6].ReferenceHash == "" {
		t.Fatalf("events = %+v, expected types %v", after, expected)
	}
	if rest := f.listEvents("--after", after[11].Cursor); len(rest) != 1 || rest[0].Cursor != after[12].Cursor {
		t.Errorf("events after cursor %s = %+v, expected the receipt", after[11].Cursor, rest)
	}
	lines := bufio.NewScanner(followed)
	for _, event := range after {
		if !lines.Scan() || !strings.HasPrefix(lines.Text(), event.Cursor+" ") || !strings.Contains(lines.Text(), event.Type) {
			t.Fatalf("followed line = %q, expected %+v", lines.Text(), event)
		}
	}
	harness.RequireNoError(t, follower.Process.Signal(os.Interrupt))
	harness.RequireNoError(t, follower.Wait())
	f.expectCLI("events --after 12", 1, "not a cursor")

	harness.KillNodes(f.ListNodes(wire.AllRoles))
	harness.RequireNoError(t, filepath.WalkDir(f.Directory, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A directory has none.
		for _, secret := range []string{userID, reference, key.Secret, token.Token} {
			if bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s contains %q", path, secret)
			}
		}
		return err
	}))
}
