// Package strictjson decodes JSON from clients, and refuses a document that two parsers could
// read differently.
package strictjson

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// Decode is json.Unmarshal, but refuses an unknown field, and an object with two members whose
// names are equal apart from their case.
func Decode(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return fmt.Errorf("data after the JSON value at offset %d", decoder.InputOffset())
	}
	decoder = json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return checkMemberNames(decoder)
}

// checkMemberNames consumes one value. Decoding it before has bounded its depth.
func checkMemberNames(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	for seen := map[string]bool{}; decoder.More(); {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			name, _ := token.(string)
			foldedName := strings.ToLower(strings.ToUpper(name)) // encoding/json also folds U+017F and U+212A to ASCII.
			if seen[foldedName] {
				return fmt.Errorf("the member %.64q appears twice in one object", name)
			}
			seen[foldedName] = true
		}
		if err := checkMemberNames(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
