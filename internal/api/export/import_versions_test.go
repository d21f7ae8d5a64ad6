package export

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestImportReportsAnotherCurrentVersionWithoutALabel(t *testing.T) {
	objectID := make([]byte, storageapi.ObjectIDBytes)
	for name, test := range map[string]struct {
		meta               []byte
		expectedIncomplete bool
	}{
		"same write":  {[]byte{1, 1}, false},
		"other write": {[]byte{1, 2}, true},
	} {
		isIncomplete := false
		im := importer{options: ImportOptions{ReportIncomplete: func(storageapi.ObjectAddress) { isIncomplete = true }}}
		partial := &partialObject{current: ParseVersion(storageapi.Record{Key: objectID, Meta: []byte{1, 1}})}
		if isAdded := im.convertMissingVersion(partial, &storageapi.Record{Key: objectID, Meta: test.meta}); isAdded || isIncomplete != test.expectedIncomplete {
			t.Errorf("%s: isAdded = %t, isIncomplete = %t, expected false and %t", name, isAdded, isIncomplete, test.expectedIncomplete)
		}
	}
}
