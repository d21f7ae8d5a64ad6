package client

import (
	"encoding/json"
	"fmt"
	"reflect"
	"unicode/utf8"
)

// encodeBody refuses invalid UTF-8. Package encoding/json would replace it, and so name another key or hold.
func encodeBody(body any) ([]byte, error) {
	encoded, err := json.Marshal(body) // It comes first, because it refuses a cycle.
	if err != nil {
		return nil, fmt.Errorf("encode request body: %w", err)
	}
	if hasInvalidText(reflect.ValueOf(body)) {
		return nil, fmt.Errorf("the request has text that is not UTF-8: %w", ErrInvalid)
	}
	return encoded, nil
}

func hasInvalidText(value reflect.Value) (isInvalid bool) {
	switch value.Kind() {
	case reflect.String:
		return !utf8.ValidString(value.String())
	case reflect.Pointer, reflect.Interface:
		return hasInvalidText(value.Elem())
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			isInvalid = isInvalid || field.IsExported() && field.Tag.Get("json") != "-" && hasInvalidText(fieldValue)
		}
	case reflect.Map, reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			return false
		}
		for key, element := range value.Seq2() {
			isInvalid = isInvalid || hasInvalidText(key) || hasInvalidText(element)
		}
	}
	return isInvalid
}
