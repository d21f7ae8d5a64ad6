package returned

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// parseRecords returns a record for each word of text. A digit is a version, with 0 as the null version. Its prefix
// may have "=" for current, "-" for a tombstone, "?" for no label, "t" for each change of the tags, "e" for an
// expiry, "b" for the write and the tags of the backup's copy, and "o" for a record at oldIndex instead of newIndex.
func parseRecords(text string, oldIndex, newIndex uint64) (records []storageapi.Record) {
	for word := range strings.FieldsSeq(text) {
		label := storageapi.VersionLabel{TagChangeCount: uint64(strings.Count(word, "t"))}
		if sequence := word[len(word)-1] - '0'; sequence != 0 {
			label.ID[0] = ^sequence
		}
		record := storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Revision: newRevision(newIndex), Deleted: strings.Contains(word, "-")}
		ciphertext := append([]byte{1, byte(newIndex)}, word...)
		if strings.Contains(word, "o") {
			record.Revision, ciphertext[1] = newRevision(oldIndex), 0
		}
		if !strings.Contains(word, "=") {
			record.Key = storageapi.NewNoncurrentKey(record.Key, label.ID)
		}
		if strings.Contains(word, "e") {
			record.Expiry.PayloadRevision = int64(record.Revision)
		}
		if record.Meta = ciphertext; !strings.Contains(word, "?") {
			record.Meta = append(label.Append(nil), ciphertext...)
		}
		records = append(records, record)
	}
	return records
}

// formatResult applies the plan of u, and returns the records in the notation of parseRecords.
func formatResult(u *unit) string {
	words := map[string]string{}
	addRecord := func(record storageapi.Record) {
		if version := export.ParseVersion(record); !record.Deleted {
			word := strings.Repeat("t", int(version.Label.TagChangeCount)) + string(record.Meta[len(record.Meta)-1:])
			if version.IsCurrent() {
				word = "=" + word
			}
			words[string(record.Key)] = word
		}
	}
	for _, record := range u.stored {
		addRecord(*record)
	}
	for _, record := range u.replaced {
		delete(words, string(record.Key))
	}
	for _, item := range u.written {
		addRecord(item.Record)
	}
	var sorted []string
	for _, key := range slices.Sorted(maps.Keys(words)) {
		sorted = append(sorted, words[key])
	}
	return strings.Join(sorted, " ")
}

func TestVersionsThatChangedOnBothSidesAreMerged(t *testing.T) {
	for name, c := range map[string]struct{ stored, returned, expected string }{
		"write":                                {"=3 1", "=2 1", "=3 2 1"},
		"write over a deleted version":         {"=3 1", "=-1 -1", "=3"},
		"write over a tagged version":          {"=3 1", "=t1", "=3 t1"},
		"write with an earlier clock":          {"=2 1", "=3 1", "unordered"},
		"write over a version without a label": {"=3", "=?2", "unordered"},
		"unversioned write":                    {"=0", "=0", "changed"},
		"unversioned write over versions":      {"=0", "=2 0", "unordered"},
		"unversioned deletion":                 {"=-0", "=0", "changed"},
		"write over an unknown null version":   {"=3", "=0", "unordered"},
		"expired delete marker":                {"=e-3", "=2", "unordered"},
		"tags":                                 {"=t1", "=2 1", "=2 t1"},
		"tags on both sides":                   {"=t1", "=t1", "changed"},
		"tags that may be the backup's":        {"=3 t1", "=tt1", "unordered"},
		"tags of a deleted version":            {"=t1", "=-1 -1", "unordered"},
		"deletion of the only version":         {"=-1 -1", "=2 1", "=2"},
		"deletion that promotes a version":     {"=1 -2 -1", "=3 2 o1", "=3 1"},
		"deletion of the returned current one": {"=o1 -3", "=3 2 1", "=2 1"},
		"deletion of every version":            {"=-1 -2 -1", "=2 1", "changed"},
		"deletion of an unknown ID":            {"-5", "=2", "=2"},
		"deletion that may concern no label":   {"-5", "=?2", "unordered"},
		"deletion beside no label":             {"-1", "=?2 ?1", "=2"},
		"tags of an overwritten null version":  {"=t0", "=0", "unordered"},
		"tags of a deleted null version":       {"=t0", "=-0", "unordered"},
		"write over a deleted null version":    {"=0", "=-0", "changed"},
		"write over a deletion by 0.4.0":       {"=3 ?1", "=-1", "unordered"},
		"tags over a deletion by 0.4.0":        {"=t1", "=-1", "unordered"},
		"deletion by 0.4.0, then two writes":   {"=3 1", "=2", "unordered"},
		"two writes over a deleted version":    {"=4 3 1", "=-1 -1", "=4 3"},
		"write over deleted restored tags":     {"=3 bt1", "=-1 -1", "=3"},
		"write over deleted later tags":        {"=3 t1", "=-1 -1", "unordered"},
		"write over a deleted restored null":   {"=3 b0", "=-0 -0", "=3"},
		"write over a deleted later null":      {"=3 0", "=-0 -0", "unordered"},
	} {
		u, err := planVersions(parseRecords(c.stored, 5, 20), parseRecords(c.returned, 50, 200)...)
		actual := formatResult(u)
		switch {
		case errors.Is(err, export.ErrUnordered):
			actual = "unordered"
		case errors.Is(err, errChanged):
			actual = "changed"
		case err != nil:
			actual = err.Error()
		}
		if actual != c.expected {
			t.Errorf("%s: result = %q, expected %q", name, actual, c.expected)
		}
	}
}
