package export

import (
	"bytes"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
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
			marked := ParseConfigValue(ConfigValue{Settings: settings, Progress: progress, NeedsPass: true, GraceEnd: 1 << 30}.Encode())
			if parsed.NeedsPass || !marked.NeedsPass || !bytes.Equal(marked.Settings, settings) || marked.Progress != progress || marked.GetGeneration() != history.GetGeneration() {
				t.Errorf("parsed = %+v without NeedsPass and %+v with it, expected them to differ only in that", parsed, marked)
			}
			if parsed.GraceEnd != 0 || marked.GraceEnd != 1<<30 {
				t.Errorf("GraceEnd = %d and %d, expected 0 and %d", parsed.GraceEnd, marked.GraceEnd, 1<<30)
			}
			if isUnchanged := bytes.Equal(encoded, settings); isUnchanged != (progress == MigrationProgress{}) {
				t.Errorf("value with %+v = %q, expected the earlier format exactly for a zero progress", progress, encoded)
			}
		}
	}
}
