package s3xml

import (
	"bytes"
	"encoding/xml"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// Element captures an element for which a request type has no field.
type Element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// RejectElements returns 501 if there is any element.
func RejectElements(elements ...[]Element) error {
	for _, group := range elements {
		if len(group) > 0 {
			return model.ErrNotImplemented.WithMessage("The XML element %s is not supported.", group[0].XMLName.Local)
		}
	}
	return nil
}

// CountNodes returns an upper bound for the elements and attributes of document, without decoding it.
func CountNodes(document []byte) int {
	nodeCount := bytes.Count(document, []byte("<")) - bytes.Count(document, []byte("</"))
	for value := range bytes.SplitSeq(document, []byte("=")) {
		if value = bytes.TrimSpace(value); len(value) > 0 && (value[0] == '"' || value[0] == '\'') {
			nodeCount++
		}
	}
	return nodeCount
}

// Decode unmarshals body into document, a pointer to a struct. It returns model.ErrMalformedXML also for what
// encoding/xml would drop or replace with a zero value; see strictReader.
func Decode(body []byte, document any) (err error) {
	// The decoder's copies of names are then zeroed by the next garbage collection.
	keymem.Protect(func() { err = decodeStrictly(body, document) })
	if err != nil {
		return model.ErrMalformedXML.WithMessage("The XML is invalid: %q.", err)
	}
	return nil
}
