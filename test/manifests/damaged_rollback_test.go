package manifests

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestRollbackReplacesAnUnchangedRecordThatIsDamaged(t *testing.T) {
	f, user, name := newFixture(t).start("halina"), "halina", strings.Repeat("s", 1000)
	var backup struct{ ID string }
	f.putAndDamageName(user, name, func() {
		harness.RequireNoError(t, json.Unmarshal([]byte(f.RunCLI("backup", "create", "--json")), &backup))
	})
	if _, err := f.s3.Get(t.Context(), user, name); err == nil || !strings.Contains(err.Error(), "StatusCode: 503") {
		t.Errorf("error = %v, expected status 503", err)
	}
	f.RunCLI("backup", "restore", backup.ID, "--user", user, "--rollback", "--yes")
	_, err := f.s3.Get(t.Context(), user, name)
	harness.RequireNoError(t, err)
}
