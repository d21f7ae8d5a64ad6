// Package strictjson decodes JSON from clients, and refuses a document that two parsers could
// read differently.
package strictjson

import (
	"bytes"
	"encoding/json"
)

// Decode is json.Unmarshal, but refuses an unknown field, null, and whatever VisitValues refuses.
// encoding/json takes null for an absent member, so a condition without a value would be dropped.
func Decode(data []byte, target any) error {
	return DecodeWithCheck(data, target, func(Value) error { return nil })
}

// DecodeWithCheck is Decode, and first passes each value to check, which can so bound the memory of target.
func DecodeWithCheck(data []byte, target any, check func(Value) error) error {
	err := VisitValues(data, func(value Value) error {
		if value.IsNull() {
			return value.NewMissingError()
		}
		return check(value)
	})
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}
