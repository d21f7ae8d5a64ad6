package backup

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestRecoveryErrorOmitsZeroCounts(t *testing.T) {
	if err := getRecoveryError(&adminapi.BackupResult{RestoredObjects: 2}, false); err != nil {
		t.Errorf("error of a complete recovery = %v, expected nil", err)
	}
	for _, testCase := range []struct {
		result   adminapi.BackupResult
		isDryRun bool
		expected string
	}{
		{adminapi.BackupResult{UnorderedObjects: 3}, false, "did not recover 3 objects that may have been changed or deleted later: conflict"},
		{
			adminapi.BackupResult{RestoredObjects: 2, DamagedObjects: 1}, true,
			"can recover 2 objects; cannot recover 1 object whose data is lost or unavailable: conflict",
		},
	} {
		if err := getRecoveryError(&testCase.result, testCase.isDryRun); !errors.Is(err, wire.ErrConflict) || err.Error() != testCase.expected {
			t.Errorf("error = %v, expected %q", err, testCase.expected)
		}
	}
}
