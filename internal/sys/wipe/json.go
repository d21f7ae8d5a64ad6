package wipe

import (
	"cmp"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"
)

// MarshalJSON is json.Marshal, but keeps strings and bytes out of that package's pooled buffers, which nobody zeroes. Under
// keymem.Protect, the collector then zeroes every copy. Floats and types with their own encoding still go through that package.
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
	case value.Type() == reflect.TypeFor[time.Time]():
		e.addTime(value)
	case describeType(value.Type()).hasOwnEncoding:
		e.addMarshaled(value)
	case kind == reflect.Bool:
		e.buffer = strconv.AppendBool(e.buffer, value.Bool())
	case value.CanInt():
		e.buffer = strconv.AppendInt(e.buffer, value.Int(), 10)
	case value.CanUint():
		e.buffer = strconv.AppendUint(e.buffer, value.Uint(), 10)
	case kind == reflect.Pointer || kind == reflect.Interface:
		e.addValue(value.Elem())
	case kind == reflect.String:
		e.addString(value.String())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		e.buffer = slices.Grow(e.buffer, base64.StdEncoding.EncodedLen(value.Len())+len(`""}`))
		e.buffer = append(base64.StdEncoding.AppendEncode(append(e.buffer, '"'), value.Bytes()), '"')
	case kind == reflect.Slice || kind == reflect.Array:
		e.addSyntax("[")
		for index := range value.Len() {
			e.addSeparator()
			e.addValue(value.Index(index))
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

// jsonType is what the encoder needs to know of a type. It is cached, because each allocation under keymem.Protect is expensive.
type jsonType struct {
	hasOwnEncoding bool
	fields         []jsonField
}

type jsonField struct {
	index         int
	name, options string
	isEmbedded    bool
}

// jsonTypes maps a reflect.Type to its *jsonType.
var jsonTypes sync.Map

func describeType(valueType reflect.Type) *jsonType {
	if cached, exists := jsonTypes.Load(valueType); exists {
		return cached.(*jsonType)
	}
	described := &jsonType{hasOwnEncoding: valueType.Implements(reflect.TypeFor[json.Marshaler]()) || valueType.Implements(reflect.TypeFor[encoding.TextMarshaler]())}
	for index := 0; valueType.Kind() == reflect.Struct && index < valueType.NumField(); index++ {
		field := valueType.Field(index)
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		isEmbedded := field.Anonymous && name == "" && field.Type.Kind() == reflect.Struct
		if isEmbedded || field.IsExported() && name != "-" {
			described.fields = append(described.fields, jsonField{index, cmp.Or(name, field.Name), options, isEmbedded})
		}
	}
	jsonTypes.Store(valueType, described)
	return described
}

func (e *jsonEncoder) addTime(value reflect.Value) {
	moment, _ := reflect.TypeAssert[time.Time](value)
	encoded, err := moment.AppendText(append(e.buffer, '"'))
	if err != nil {
		e.err = err
		return
	}
	e.buffer = encoded
	e.addSyntax(`"`)
}

func (e *jsonEncoder) addMarshaled(value reflect.Value) {
	encoded, err := json.Marshal(value.Interface())
	if e.buffer = append(e.buffer, encoded...); err != nil {
		e.err = err
	}
}

// addFields requires that no field hides one of an embedded struct.
func (e *jsonEncoder) addFields(value reflect.Value) {
	for _, field := range describeType(value.Type()).fields {
		if fieldValue := value.Field(field.index); field.isEmbedded {
			e.addFields(fieldValue)
		} else if !isOmitted(fieldValue, field.options) {
			e.addMember(field.name, fieldValue)
		}
	}
}

func isOmitted(value reflect.Value, options string) bool {
	switch kind := value.Kind(); {
	case options == "omitzero" && value.Type() == reflect.TypeFor[time.Time]():
		moment, _ := reflect.TypeAssert[time.Time](value)
		return moment.IsZero()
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
