package export

import (
	"bytes"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestConfigValueKeepsItsSettingsAndRuleHistory(t *testing.T) {
	for _, history := range []storageapi.RuleHistory{nil, {0, 7}} {
		settings := storageapi.JoinConfig(history, []byte("ciphertext"))
		for _, progress := range []MigrationProgress{{}, {IsEnded: true}, {Run: "run"}} {
			encoded := ConfigValue{Settings: settings, Progress: progress}.Encode()
			parsed := ParseConfigValue(encoded)
			storedHistory, _, err := storageapi.SplitConfig(encoded)
			if !bytes.Equal(parsed.Settings, settings) || parsed.Progress != progress || err != nil || len(storedHistory) != len(history) {
				t.Errorf("parsed = %+v with history %v (%v), expected %q and %+v", parsed, storedHistory, err, settings, progress)
			}
			if isUnchanged := bytes.Equal(encoded, settings); isUnchanged != (progress == MigrationProgress{}) {
				t.Errorf("value with %+v = %q, expected the earlier format exactly for a zero progress", progress, encoded)
			}
		}
	}
}

func TestMergedMigrationProgressPermitsOnlyACommonRun(t *testing.T) {
	first, second, ended := MigrationProgress{Run: "first"}, MigrationProgress{Run: "second"}, MigrationProgress{IsEnded: true}
	for _, c := range [][3]MigrationProgress{{first, first, first}, {first, second, {}}, {first, {}, {}}, {first, ended, ended}, {{}, ended, ended}} {
		if left, right := c[0].Merge(c[1]), c[1].Merge(c[0]); left != c[2] || right != c[2] {
			t.Errorf("merges of %+v and %+v = %+v and %+v, expected %+v", c[0], c[1], left, right, c[2])
		}
	}
}

func TestSettingsRevisionNeedsTheTombstoneOfTheSameCommit(t *testing.T) {
	const previousRevision, revision = 5, 9
	commit := storageapi.Commit{ConfigRevision: previousRevision}
	ConfigValue{Settings: []byte("ciphertext")}.AddProgress(&commit, MigrationProgress{IsEnded: true})
	for name, c := range map[string]struct {
		tombstones []storageapi.Record
		expected   storageapi.Revision
	}{
		"written by AddProgress":        {[]storageapi.Record{{Revision: revision}}, previousRevision},
		"copied from another log":       {nil, revision},
		"tombstone of an earlier entry": {[]storageapi.Record{{Revision: revision - 1}}, revision},
	} {
		target := fixedStateTarget{state: ObjectState{Records: c.tombstones}}
		if actual, err := ParseConfigValue(commit.NewConfig).FindSettingsRevision(target, wire.StorageID{}, revision); actual != c.expected || err != nil {
			t.Errorf("%s: revision = %d (%v), expected %d", name, actual, err, c.expected)
		}
	}
}
