package layers

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestArchivedFileIsFoundByTheCheckAndReplaced(t *testing.T) {
	for _, suffix := range []string{".0", recordsSuffix, catalogSuffix} {
		m := newModel(t, 3, 4)
		m.fillUsers(10)
		entries := m.createBackup(Request{}).entries
		bucket, location := s3mock.Start(t)
		files := testutil.RequireValue(repository.OpenBackups(location, wire.ClusterID{}))
		for name, content := range m.files.files {
			testutil.RequireNoError(t, files.Put(t.Context(), name, content))
		}
		names := bucket.ListKeys("")
		archivedName := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
		bucket.ArchiveObject(archivedName)

		var found DamageList
		for value := range 16 {
			inspection := Inspection{Prefix: Prefix{Value: value, DigitCount: 1}, Backups: [][]Entry{entries}}
			found = found.Add(testutil.RequireValue(inspection.Check(t.Context(), files)).Damage...)
		}
		if len(found) == 0 || slices.ContainsFunc(found, func(damage Damage) bool { return damage.File != archivedName }) {
			t.Fatalf("the check found %v, expected only %s", found, archivedName)
		}
		request := Request{JobID: m.lastID + "1", PreviousCreateID: m.lastID, StartedAt: m.now, Parents: entries, Damage: found}
		next := testutil.RequireValue(Write(t.Context(), files, modelView{model: m, users: wire.Range{}}, request)).Entry
		for value := range 16 {
			inspection := Inspection{Prefix: Prefix{Value: value, DigitCount: 1}, Backups: [][]Entry{{next}}}
			if damage := testutil.RequireValue(inspection.Verify(t.Context(), files)).Damage; len(damage) > 0 {
				t.Fatalf("the next backup depends on %v, expected no damage", damage)
			}
		}
	}
}
