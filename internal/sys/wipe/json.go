package wipe

import (
	"encoding"
	"encoding/base64"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

// MarshalJSON is json.Marshal, but keeps strings and bytes out of that package's pooled buffers, which nobody zeroes. Under
// keymem.Protect, the collector then zeroes every copy. Numbers and types with their own encoding still go through that package.
// A string that is not UTF-8 is taken for Latin-1, as a header was sent.
func MarshalJSON(value any) ([]byte, error) {
	var encoder jsonEncoder
	encoder.addValue(reflect.ValueOf(value))
	return encoder.buffer, encoder.err
}

type jsonEncoder struct {
	buffer []byte
	err    error
}

func (e *jsonEncoder) addValue(value reflect.Value) {
	kind := value.Kind()
	isNillable := kind == reflect.Pointer || kind == reflect.Interface || kind == reflect.Map || kind == reflect.Slice
	switch {
	case !value.IsValid() || isNillable && value.IsNil():
		e.addSyntax("null")
	case value.Type() == reflect.TypeFor[json.RawMessage]():
		e.buffer = append(e.buffer, value.Bytes()...)
	case hasOwnEncoding(value.Type()):
		e.addMarshaled(value)
	case kind == reflect.Pointer || kind == reflect.Interface:
		e.addValue(value.Elem())
	case kind == reflect.String:
		e.addString(value.String())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		e.buffer = slices.Grow(e.buffer, base64.StdEncoding.EncodedLen(value.Len())+len(`""}`))
		e.buffer = append(base64.StdEncoding.AppendEncode(append(e.buffer, '"'), value.Bytes()), '"')
	case kind == reflect.Slice || kind == reflect.Array:
		e.addSyntax("[")
		for _, element := range value.Seq2() {
			e.addSeparator()
			e.addValue(element)
		}
		e.addSyntax("]")
	case kind == reflect.Map && value.Type().Key().Kind() == reflect.String:
		e.addSyntax("{")
		for _, key := range slices.SortedFunc(value.Seq(), func(left, right reflect.Value) int { return strings.Compare(left.String(), right.String()) }) {
			e.addMember(key.String(), value.MapIndex(key))
		}
		e.addSyntax("}")
	case kind == reflect.Struct:
		e.addSyntax("{")
		e.addFields(value)
		e.addSyntax("}")
	default:
		e.addMarshaled(value)
	}
}

func hasOwnEncoding(valueType reflect.Type) bool {
	return valueType.Implements(reflect.TypeFor[json.Marshaler]()) || valueType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func (e *jsonEncoder) addMarshaled(value reflect.Value) {
	encoded, err := json.Marshal(value.Interface())
	if e.buffer = append(e.buffer, encoded...); err != nil {
		e.err = err
	}
}

// addFields requires that no field hides one of an embedded struct.
func (e *jsonEncoder) addFields(value reflect.Value) {
	for field, fieldValue := range value.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Anonymous && name == "" && fieldValue.Kind() == reflect.Struct:
			e.addFields(fieldValue)
		case !field.IsExported() || name == "-" || isOmitted(fieldValue, options):
		case name == "":
			e.addMember(field.Name, fieldValue)
		default:
			e.addMember(name, fieldValue)
		}
	}
}

func isOmitted(value reflect.Value, options string) bool {
	switch kind := value.Kind(); {
	case options == "omitzero":
		if checked, hasMethod := value.Interface().(interface{ IsZero() bool }); hasMethod && !value.IsZero() {
			return checked.IsZero()
		}
		return value.IsZero()
	case options != "omitempty" || kind == reflect.Struct:
		return false
	case kind == reflect.Slice || kind == reflect.Map || kind == reflect.Array:
		return value.Len() == 0
	}
	return value.IsZero()
}

func (e *jsonEncoder) addMember(name string, value reflect.Value) {
	e.addSeparator()
	e.addString(name)
	e.addSyntax(":")
	e.addValue(value)
}

func (e *jsonEncoder) addSeparator() {
	if last := e.buffer[len(e.buffer)-1]; last != '[' && last != '{' {
		e.addSyntax(",")
	}
}

func (e *jsonEncoder) addSyntax(text string) { e.buffer = append(e.buffer, text...) }

func (e *jsonEncoder) addString(text string) {
	e.buffer = append(AppendEscapedJSON(append(e.buffer, '"'), text), '"')
}

// MaxJSONEscapeBytes bounds what AppendEscapedJSON appends for one byte.
const MaxJSONEscapeBytes = len(`\u0000`)

// AppendEscapedJSON appends text as the content of a JSON string. Text that is not UTF-8 is taken for Latin-1.
func AppendEscapedJSON(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	isLatin1 := !utf8.ValidString(text)
	for _, character := range AliasBytes(text) {
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', character)
		case character < ' ' || isLatin1 && character >= utf8.RuneSelf:
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		default:
			buffer = append(buffer, character)
		}
	}
	return buffer
}
