package returned

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestOnlyAnUnchangedVersionMatchesItsFilledLabel(t *testing.T) {
	const millis, micros = 1_800_000_000_000, 1_800_000_000_000_000
	type label = storageapi.VersionLabel
	tagged := label{ID: storageapi.VersionID{1}, TagChangeCount: 1}
	for name, test := range map[string]struct {
		stored, filled            label
		isConfigChanged, expected bool
	}{
		"same tags":                          {tagged, tagged, true, true},
		"tagged since":                       {tagged, label{ID: tagged.ID}, false, false},
		"same null version":                  {label{NullSequence: micros}, label{NullSequence: micros}, true, true},
		"null version replaced":              {label{NullSequence: micros + 1}, label{NullSequence: micros}, false, false},
		"unversioned write":                  {label{NullSequence: millis}, label{}, false, true},
		"unversioned write, changed config":  {label{NullSequence: millis}, label{}, true, false},
		"unversioned write, tagged since":    {label{NullSequence: millis, TagChangeCount: 1}, label{}, false, false},
		"unversioned write, replaced since":  {label{NullSequence: micros}, label{}, false, false},
		"bucket that is still not versioned": {label{}, label{}, false, false},
	} {
		if actual := matchesFilledLabel(&export.Version{Label: test.stored, HasLabel: true}, test.filled, !test.isConfigChanged); actual != test.expected {
			t.Errorf("%s: match = %t, expected %t", name, actual, test.expected)
		}
	}
}
