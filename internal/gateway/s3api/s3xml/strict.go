package s3xml

import (
	"bytes"
	"encoding"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// elementSchema describes the element that a field of a request type holds.
type elementSchema struct {
	// children is nil for an element with text.
	children map[string]*elementSchema
	// isRepeatable marks a slice, and needsText a number, a boolean or a time.
	isRepeatable, needsText bool
}

// schemasByType holds the *elementSchema of each reflect.Type.
var schemasByType sync.Map

func newElementSchema(fieldType reflect.Type) *elementSchema {
	schema := &elementSchema{}
	for ; fieldType.Kind() == reflect.Pointer || fieldType.Kind() == reflect.Slice; fieldType = fieldType.Elem() {
		schema.isRepeatable = schema.isRepeatable || fieldType.Kind() == reflect.Slice
	}
	if fieldType.Kind() != reflect.Struct || reflect.PointerTo(fieldType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		schema.needsText = fieldType.Kind() != reflect.String
		return schema
	}
	schema.children = map[string]*elementSchema{}
	for _, field := range reflect.VisibleFields(fieldType) {
		name, options, _ := strings.Cut(field.Tag.Get("xml"), ",")
		if field.Anonymous || !field.IsExported() || field.Name == "XMLName" || name == "-" || options != "" && options != "omitempty" {
			continue
		} else if name == "" {
			name = field.Name
		}
		child := newElementSchema(field.Type)
		if parentName, childName, isNested := strings.Cut(name, ">"); isNested {
			name, child = parentName, &elementSchema{children: map[string]*elementSchema{childName: child}}
		}
		schema.children[name] = child
	}
	return schema
}

// openElement is an element whose end a strictReader has not reached. Its schema is nil if the request type has no field for it.
type openElement struct {
	name       string
	schema     *elementSchema
	childNames []string
	hasText    bool
}

// strictReader is an xml.TokenReader that refuses a repeated element, text beside elements, an element within text, an
// empty number and xsi:nil. encoding/xml accepts those and loses a value, so a filter or a condition would select more.
type strictReader struct {
	source *xml.Decoder
	root   *elementSchema
	open   []openElement
}

func decodeStrictly(body []byte, document any) error {
	schema, isCached := schemasByType.Load(reflect.TypeOf(document))
	if !isCached {
		schema, _ = schemasByType.LoadOrStore(reflect.TypeOf(document), newElementSchema(reflect.TypeOf(document)))
	}
	reader := &strictReader{source: xml.NewDecoder(bytes.NewReader(body))}
	reader.root, _ = schema.(*elementSchema)
	if err := xml.NewTokenDecoder(reader).Decode(document); err != nil {
		return err
	}
	for {
		token, err := reader.source.RawToken()
		if _, isElement := token.(xml.StartElement); isElement {
			return errors.New("the document has a second root element")
		} else if err != nil {
			return nil //nolint:nilerr // Other trailing bytes hold no value.
		}
	}
}

// Token implements xml.TokenReader.
func (r *strictReader) Token() (xml.Token, error) {
	token, err := r.source.RawToken()
	if errors.Is(err, io.EOF) && len(r.open) > 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if start, isStart := token.(xml.StartElement); isStart {
		err = r.enterElement(&start)
	} else if len(r.open) > 0 && err == nil {
		err = r.checkContent(token)
	}
	if err != nil {
		return nil, err
	}
	return token, nil
}

func (r *strictReader) enterElement(start *xml.StartElement) error {
	entered := openElement{name: start.Name.Local}
	if len(r.open) == 0 {
		entered.schema = r.root
	} else if parent := &r.open[len(r.open)-1]; parent.schema != nil {
		switch entered.schema = parent.schema.children[entered.name]; {
		case parent.schema.children == nil:
			return fmt.Errorf("the element %s holds an element, expected text", parent.name)
		case entered.schema == nil || entered.schema.isRepeatable:
		case slices.Contains(parent.childNames, entered.name):
			return fmt.Errorf("the element %s repeats the element %s", parent.name, entered.name)
		default:
			parent.childNames = append(parent.childNames, entered.name)
		}
	}
	isNil := func(attribute xml.Attr) bool {
		return attribute.Name.Local == "nil" && attribute.Value != "false" && attribute.Value != "0"
	}
	if entered.schema != nil && slices.ContainsFunc(start.Attr, isNil) {
		return fmt.Errorf("the element %s is nil", entered.name)
	}
	r.open = append(r.open, entered)
	return nil
}

// checkContent checks a token of the innermost open element.
func (r *strictReader) checkContent(token xml.Token) error {
	current := &r.open[len(r.open)-1]
	switch token := token.(type) {
	case xml.CharData:
		current.hasText = current.hasText || len(bytes.TrimSpace(token)) > 0
	case xml.EndElement:
		r.open = r.open[:len(r.open)-1]
		switch {
		case current.schema == nil:
		case current.hasText && current.schema.children != nil:
			return fmt.Errorf("the element %s holds text, expected elements", current.name)
		case !current.hasText && current.schema.needsText:
			return fmt.Errorf("the element %s is empty", current.name)
		}
	}
	return nil
}
