package strictjson_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/strictjson"
)

var isAcceptedByDocument = map[string]bool{
	` {"a": [1, -2.5e3, true, {"b": "\\ud83d\""}], "b": {}} `: true,
	`{"a": "\ud83d\ude00 \ufffd Müller"}`:                     true,
	`0`:                                                       true,
	`null`:                                                    false,
	`{"a": null}`:                                             false,
	`{"a": [{"b": null}]}`:                                    false,
	`{"a": 1, "a": 1}`:                                        false,
	`{"a": 1, "\u0041": 1}`:                                   false,
	`{"s": 1, "ſ": 1}`:                                        false,
	`[{"b": {"a": 1, "A": 1}}]`:                               false,
	"\"M\xfcller\"":                                           false,
	`"\ud83d"`:                                                false,
	`"\ude00\ud83d"`:                                          false,
	`{"\ud83d\u0041": 1}`:                                     false,
	`{} {}`:                                                   false,
	``:                                                        false,
	strings.Repeat("[", 40) + strings.Repeat("]", 40): false,
}

func TestDecodeRefusesAmbiguousDocuments(t *testing.T) {
	for document, isAccepted := range isAcceptedByDocument {
		if err := strictjson.Decode([]byte(document), new(any)); (err == nil) != isAccepted {
			t.Errorf("Decode(%q) = %v, expected success: %t", document, err, isAccepted)
		}
	}
}

func FuzzVisitValuesFindsWholeValues(f *testing.F) {
	for document := range isAcceptedByDocument {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		var last strictjson.Value
		err := strictjson.VisitValues(document, func(value strictjson.Value) error {
			if last = value; !json.Valid(value.Encoded) {
				t.Errorf("the value %q is not JSON", value.Encoded)
			}
			return nil
		})
		if err == nil && (last.Depth != 0 || !bytes.Equal(last.Encoded, bytes.TrimSpace(document))) {
			t.Errorf("last value = %q at depth %d, expected the document", last.Encoded, last.Depth)
		}
	})
}
