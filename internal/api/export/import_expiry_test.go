package export

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestRestoredExpiryNamesTheDefaultsThatItsBackupLacked(t *testing.T) {
	const replaced, current, backupAt, future = 1_000_000, 2_000_000, 3000, 9000
	type expiry = storageapi.Expiry
	unswept, pending := expiry{At: future, DefaultsGeneration: replaced}, expiry{DefaultsGeneration: current, SupersededAt: backupAt - 1}
	notPending := expiry{SupersededAt: backupAt}
	for name, test := range map[string]struct {
		stored     expiry
		generation int64
		overwrites bool
		expected   expiry
	}{
		"unswept":                       {unswept, current, false, expiry{DefaultsGeneration: current, SupersededAt: backupAt}},
		"swept":                         {unswept, replaced, false, notPending},
		"defaults set after the backup": {unswept, (backupAt + 1) * 1000, false, notPending},
		"defaults within the margin":    {unswept, (backupAt - 1) * 1000, false, notPending},
		"overwrite":                     {unswept, current, true, notPending},
		"no stored time":                {expiry{DefaultsGeneration: replaced}, current, false, notPending},
		"grace period":                  {expiry{At: future, DefaultsGeneration: replaced, NotBefore: future}, current, false, expiry{NotBefore: future, SupersededAt: backupAt}},
		"passed marker":                 {expiry{MarkerAt: 1, DefaultsGeneration: replaced}, current, false, expiry{MarkerAt: 1, SupersededAt: backupAt}},
		"pending in the backup":         {pending, current, false, pending},
		"pending, then replaced":        {pending, (backupAt + 1) * 1000, false, notPending},
	} {
		im := importer{options: ImportOptions{BackupTime: time.Unix(backupAt, 0), Overwrite: test.overwrites}}
		record := storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Expiry: test.stored}
		if actual := im.supersedeExpiry(&record, backupAt, test.generation); actual != test.expected {
			t.Errorf("%s: expiry = %+v, expected %+v", name, actual, test.expected)
		}
	}
}
