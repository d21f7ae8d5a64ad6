package s3api

import (
	"bytes"
	"encoding/xml"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	storageClass = "STANDARD"
	// ownerName is reported as the owner of everything. There are no accounts.
	ownerName = "shredstore"
	// maxXMLNodeCount bounds the elements and attributes of a request. It allows 13 for each of 10,000 parts.
	maxXMLNodeCount = 1 << 17
	// Decoding takes about xmlNodeBytes for each node. Up to smallXMLNodeCount need no reservation.
	xmlNodeBytes      = 256
	smallXMLNodeCount = 4096
)

// xmlWriter appends a document to a response. encoding/xml is not used because
// it replaces control characters, which would make a listing name a key that
// does not exist. Like S3, xmlWriter sends them as character references.
type xmlWriter struct {
	response *httpserver.Response
	buffer   []byte
	root     string
	// formattedDate is the last date written, formattedDay days after 1970.
	formattedDate string
	formattedDay  int64
}

func startXML(response *httpserver.Response, root, namespace string) *xmlWriter {
	w := &xmlWriter{response: response, buffer: response.Body, root: root}
	w.addMarkup(xml.Header, "<", root)
	if namespace != "" {
		w.addMarkup(` xmlns="`, namespace, `"`)
	}
	w.addMarkup(">")
	return w
}

func (x *exchange) startXML(root string) *xmlWriter { return startXML(x.response, root, xmlNamespace) }

// finish closes the root element and sets the response's body.
func (w *xmlWriter) finish() {
	w.closeElement(w.root)
	w.response.Body = w.buffer
	w.response.AddHeader("Content-Type", "application/xml")
}

func (w *xmlWriter) addMarkup(pieces ...string) {
	for _, piece := range pieces {
		w.buffer = append(w.buffer, piece...)
	}
}

// reserveText makes room for text in its longest escaped form and for the markup up to
// the next element, so that append never leaves a copy of the document behind.
func (w *xmlWriter) reserveText(text string) {
	const maxMarkupBytes = 256
	w.buffer = wipe.Grow(w.buffer, len("&quot;")*len(text)+maxMarkupBytes)
}

func (w *xmlWriter) openElement(name string) {
	w.reserveText("")
	w.buffer = append(append(append(w.buffer, '<'), name...), '>')
}

func (w *xmlWriter) closeElement(name string) {
	w.buffer = append(append(append(w.buffer, "</"...), name...), '>')
}

func (w *xmlWriter) addText(name, text string) {
	w.openElement(name)
	w.addEscaped(text)
	w.closeElement(name)
}

func (w *xmlWriter) addEscaped(text string) {
	w.reserveText(text)
	start := 0
	for index := range len(text) {
		if reference := xmlReferences[text[index]]; reference != "" {
			w.addMarkup(text[start:index], reference)
			start = index + 1
		}
	}
	w.addMarkup(text[start:])
}

var xmlReferences = func() [256]string {
	references := [256]string{'<': "&lt;", '>': "&gt;", '&': "&amp;", '"': "&quot;"}
	for control := range int(' ') {
		references[control] = "&#" + strconv.Itoa(control) + ";"
	}
	return references
}()

func getEscapedLength(text string) (length int) {
	for index := range len(text) {
		length += max(len(xmlReferences[text[index]]), 1)
	}
	return length
}

func (w *xmlWriter) addOptionalText(name, text string) {
	if text != "" {
		w.addText(name, text)
	}
}

func (w *xmlWriter) addTexts(name string, texts []string) {
	for _, text := range texts {
		w.addText(name, text)
	}
}

func (w *xmlWriter) addInteger(name string, value int64) {
	w.openElement(name)
	w.buffer = strconv.AppendInt(w.buffer, value, 10)
	w.closeElement(name)
}

func (w *xmlWriter) addBoolean(name string, value bool) { w.addText(name, strconv.FormatBool(value)) }

// addTime drops fractions of a second, as S3 does, so that a listing agrees with
// the Last-Modified header.
func (w *xmlWriter) addTime(name string, value time.Time) {
	w.openElement(name)
	// Formatting every field was a third of the cost of a listed object's XML.
	const secondsPerDay = 24 * 60 * 60
	seconds := value.Unix()
	if day := seconds / secondsPerDay; day != w.formattedDay || w.formattedDate == "" {
		w.formattedDay, w.formattedDate = day, value.UTC().Format("2006-01-02T")
	}
	w.buffer = append(w.buffer, w.formattedDate...)
	hour, minute, second := value.UTC().Clock()
	w.buffer = append(w.buffer, byte('0'+hour/10), byte('0'+hour%10), ':', byte('0'+minute/10), byte('0'+minute%10), ':',
		byte('0'+second/10), byte('0'+second%10), '.', '0', '0', '0', 'Z')
	w.closeElement(name)
}

func (w *xmlWriter) addOwner(name string) {
	w.openElement(name)
	w.addText("ID", ownerName)
	w.addText("DisplayName", ownerName)
	w.closeElement(name)
}

// addETag leaves the quotation marks unescaped, which XML allows in text and which
// clients parse faster.
func (w *xmlWriter) addETag(etag string) {
	w.buffer = append(w.buffer, `<ETag>"`...)
	w.addEscaped(etag)
	w.buffer = append(w.buffer, `"</ETag>`...)
}

// addDigest adds the ETag and any checksum.
func (w *xmlWriter) addDigest(digest model.Digest) {
	w.addETag(digest.ETag)
	if algorithm, value := digest.SplitChecksum(); algorithm != nil {
		w.addText("Checksum"+algorithm.Name, value)
	}
}

// addObjectDigest also adds the type of any checksum.
func (w *xmlWriter) addObjectDigest(digest model.Digest) {
	if w.addDigest(digest); digest.Checksum != "" {
		w.addText("ChecksumType", digest.GetChecksumType())
	}
}

// xmlElement captures an element for which a request type has no field.
type xmlElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// rejectElements returns 501 if there is any element.
func rejectElements(elements ...[]xmlElement) error {
	for _, group := range elements {
		if len(group) > 0 {
			return model.ErrNotImplemented.WithMessage("The XML element %s is not supported.", group[0].XMLName.Local)
		}
	}
	return nil
}

// countXMLNodes returns an upper bound for the elements and attributes of document, without decoding it.
func countXMLNodes(document []byte) int {
	nodeCount := bytes.Count(document, []byte("<")) - bytes.Count(document, []byte("</"))
	for value := range bytes.SplitSeq(document, []byte("=")) {
		if value = bytes.TrimSpace(value); len(value) > 0 && (value[0] == '"' || value[0] == '\'') {
			nodeCount++
		}
	}
	return nodeCount
}

// readXMLDocument is readDocument, and reserves the memory for decodeXML.
func (x *exchange) readXMLDocument() ([]byte, error) {
	document, err := x.readDocument()
	if err != nil {
		return nil, err
	}
	switch nodeCount := countXMLNodes(document); {
	case nodeCount > maxXMLNodeCount:
		return nil, model.ErrMalformedXML.WithMessage("The XML has %d elements and attributes, more than the limit of %d.", nodeCount, maxXMLNodeCount)
	case nodeCount > smallXMLNodeCount:
		err = x.reserveMemory(x.memory.GetBytes() + int64(nodeCount)*xmlNodeBytes)
	}
	return document, err
}

// readXML decodes the verified payload into document.
func (x *exchange) readXML(document any) error {
	body, err := x.readXMLDocument()
	if err != nil {
		return err
	}
	return decodeXML(body, document)
}

func decodeXML(body []byte, document any) (err error) {
	// The decoder's copies of names are then zeroed by the next garbage collection.
	if keymem.Protect(func() { err = xml.Unmarshal(body, document) }); err != nil {
		return model.ErrMalformedXML.WithMessage("The XML is invalid: %q.", err)
	}
	return nil
}
