// Package s3xml writes and decodes the XML documents of S3, including keys with characters that XML 1.0 forbids.
package s3xml

import (
	"encoding/xml"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Namespace is the namespace of S3's documents.
const Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// Writer appends a document to a response. encoding/xml is not used because
// it replaces control characters, which would make a listing name a key that
// does not exist. Like S3, Writer sends them as character references.
type Writer struct {
	response *httpserver.Response
	buffer   []byte
	root     string
	// formattedDate is the last date written, formattedDay days after 1970.
	formattedDate string
	formattedDay  int64
}

// Start begins a document in the body of response. An empty namespace is omitted.
func Start(response *httpserver.Response, root, namespace string) *Writer {
	w := &Writer{response: response, buffer: response.Body, root: root}
	w.addMarkup(xml.Header, "<", root)
	if namespace != "" {
		w.addMarkup(` xmlns="`, namespace, `"`)
	}
	w.addMarkup(">")
	return w
}

// Finish closes the root element and sets the response's body.
func (w *Writer) Finish() {
	w.CloseElement(w.root)
	w.response.Body = w.buffer
	w.response.AddHeader("Content-Type", "application/xml")
}

func (w *Writer) addMarkup(pieces ...string) {
	for _, piece := range pieces {
		w.buffer = append(w.buffer, piece...)
	}
}

// reserveText makes room for text in its longest escaped form and for the markup up to
// the next element, so that append never leaves a copy of the document behind.
func (w *Writer) reserveText(text string) {
	const maxMarkupBytes = 256
	w.buffer = wipe.Grow(w.buffer, len("&quot;")*len(text)+maxMarkupBytes)
}

// OpenElement adds the start tag of name.
func (w *Writer) OpenElement(name string) {
	w.reserveText("")
	w.buffer = append(append(append(w.buffer, '<'), name...), '>')
}

// CloseElement adds the end tag of name.
func (w *Writer) CloseElement(name string) {
	w.buffer = append(append(append(w.buffer, "</"...), name...), '>')
}

// AddText adds an element with the escaped text.
func (w *Writer) AddText(name, text string) {
	w.OpenElement(name)
	w.AddEscaped(text)
	w.CloseElement(name)
}

// AddEscaped adds text to the open element.
func (w *Writer) AddEscaped(text string) {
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

// GetEscapedLength returns the number of bytes that AddEscaped writes for text.
func GetEscapedLength(text string) (length int) {
	for index := range len(text) {
		length += max(len(xmlReferences[text[index]]), 1)
	}
	return length
}

// ReserveBytes makes room for a document of about sizeBytes.
func (w *Writer) ReserveBytes(sizeBytes int) { w.buffer = httpserver.GrowBody(w.buffer, sizeBytes) }

// AddURLEncoded adds an element whose text is the percent-encoded key.
func (w *Writer) AddURLEncoded(name, key string) {
	w.OpenElement(name)
	w.reserveText(key)
	w.buffer = sigv4.AppendEscapedPath(w.buffer, key)
	w.CloseElement(name)
}

// AddOptionalText is AddText, but adds nothing if text is empty.
func (w *Writer) AddOptionalText(name, text string) {
	if text != "" {
		w.AddText(name, text)
	}
}

// AddTexts adds one element for each of texts.
func (w *Writer) AddTexts(name string, texts []string) {
	for _, text := range texts {
		w.AddText(name, text)
	}
}

// AddInteger adds an element with the decimal value.
func (w *Writer) AddInteger(name string, value int64) {
	w.OpenElement(name)
	w.buffer = strconv.AppendInt(w.buffer, value, 10)
	w.CloseElement(name)
}

// AddBoolean adds an element with the text true or false.
func (w *Writer) AddBoolean(name string, value bool) { w.AddText(name, strconv.FormatBool(value)) }

// AddTime drops fractions of a second, as S3 does, so that a listing agrees with
// the Last-Modified header.
func (w *Writer) AddTime(name string, value time.Time) {
	w.OpenElement(name)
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
	w.CloseElement(name)
}

// AddOwner adds an element that describes the only owner, model.OwnerName.
func (w *Writer) AddOwner(name string) {
	w.OpenElement(name)
	w.AddText("ID", model.OwnerName)
	w.AddText("DisplayName", model.OwnerName)
	w.CloseElement(name)
}

// AddETag leaves the quotation marks unescaped, which XML allows in text and which
// clients parse faster.
func (w *Writer) AddETag(etag string) {
	w.buffer = append(w.buffer, `<ETag>"`...)
	w.AddEscaped(etag)
	w.buffer = append(w.buffer, `"</ETag>`...)
}

// AddDigest adds the ETag and any checksum.
func (w *Writer) AddDigest(digest model.Digest) {
	w.AddETag(digest.ETag)
	if algorithm, value := digest.SplitChecksum(); algorithm != nil {
		w.AddText("Checksum"+algorithm.Name, value)
	}
}

// AddObjectDigest also adds the type of any checksum.
func (w *Writer) AddObjectDigest(digest model.Digest) {
	w.AddDigest(digest)
	if digest.Checksum != "" {
		w.AddText("ChecksumType", digest.GetChecksumType())
	}
}
