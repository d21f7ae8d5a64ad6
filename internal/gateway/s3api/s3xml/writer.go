// Package s3xml writes and decodes the XML documents of S3, including keys with characters that XML 1.0 forbids.
package s3xml

import (
	"cmp"
	"encoding/xml"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/bytescan"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Namespace is the namespace of S3's documents.
const Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// maxMarkupBytes is the room that remains after each start tag and each escaped text.
const maxMarkupBytes = 256

// Writer appends a document to a response. encoding/xml is not used because
// it replaces control characters, which would make a listing name a key that
// does not exist. Like S3, Writer sends them as character references.
type Writer struct {
	response *httpserver.Response
	buffer   []byte
	root     string
	// dateOffset, unless zero, is where buffer has the date of day, which counts from 1970.
	dateOffset int
	day        int64
}

// Start begins a document in the body of response. An empty namespace is omitted.
func Start(response *httpserver.Response, root, namespace string) *Writer {
	w := &Writer{response: response, buffer: response.Body, root: root}
	w.AddMarkup(xml.Header + "<")
	w.AddMarkup(root)
	if namespace != "" {
		w.AddMarkup(` xmlns="`)
		w.AddMarkup(namespace)
		w.AddMarkup(`"`)
	}
	w.AddMarkup(">")
	return w
}

// Finish closes the root element and sets the response's body.
func (w *Writer) Finish() {
	w.CloseElement(w.root)
	w.response.Body = w.buffer
	w.response.AddHeader("Content-Type", "application/xml")
}

// AddMarkup adds text that needs no escaping. Between two calls of OpenElement, AddEscaped or AddURLEncoded, a caller
// may add maxMarkupBytes.
func (w *Writer) AddMarkup(markup string) { w.buffer = append(w.buffer, markup...) }

// reserveText makes room for text in its longest escaped form and for the markup up to
// the next element, so that append never leaves a copy of the document behind.
func (w *Writer) reserveText(text string) {
	if extraBytes := len("&quot;")*len(text) + maxMarkupBytes; cap(w.buffer)-len(w.buffer) < extraBytes {
		w.buffer = wipe.Grow(w.buffer, extraBytes)
	}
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
	if !bytescan.HasMarkup(text) {
		w.AddMarkup(text)
		return
	}
	for index := range len(text) {
		w.AddMarkup(cmp.Or(xmlReferences[text[index]], text[index:index+1]))
	}
}

var xmlReferences = func() [256]string {
	references := [256]string{'<': "&lt;", '>': "&gt;", '&': "&amp;", '"': "&quot;"}
	for control := range int(' ') {
		references[control] = "&#" + strconv.Itoa(control) + ";"
	}
	return references
}()

var escapedLengths = func() (lengths [256]uint8) {
	for character, reference := range &xmlReferences {
		lengths[character] = uint8(max(len(reference), 1))
	}
	return lengths
}()

// GetEscapedLength returns the number of bytes that AddEscaped writes for text.
func GetEscapedLength(text string) (length int) {
	if !bytescan.HasMarkup(text) {
		return len(text)
	}
	for index := range len(text) {
		length += int(escapedLengths[text[index]])
	}
	return length
}

// ReserveBytes makes room for a document of about sizeBytes.
func (w *Writer) ReserveBytes(sizeBytes int) { w.buffer = httpserver.GrowBody(w.buffer, sizeBytes) }

// AddURLEncoded adds the percent-encoded key to the open element.
func (w *Writer) AddURLEncoded(key string) {
	w.reserveText(key)
	w.buffer = sigv4.AppendEscapedPath(w.buffer, key)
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
	w.AddIntegerText(value)
	w.CloseElement(name)
}

// AddIntegerText adds the decimal value to the open element, as markup.
func (w *Writer) AddIntegerText(value int64) { w.buffer = strconv.AppendInt(w.buffer, value, 10) }

// AddBoolean adds an element with the text true or false.
func (w *Writer) AddBoolean(name string, value bool) { w.AddText(name, strconv.FormatBool(value)) }

// AddTime adds an element with the text of AddTimeText.
func (w *Writer) AddTime(name string, value time.Time) {
	w.OpenElement(name)
	w.AddTimeText(value)
	w.CloseElement(name)
}

// AddTimeText adds value to the open element, as markup. It drops fractions of a second, as S3 does, so that a listing
// agrees with the Last-Modified header.
func (w *Writer) AddTimeText(value time.Time) {
	const secondsPerDay = 24 * 60 * 60
	day, second := value.Unix()/secondsPerDay, int(value.Unix()%secondsPerDay)
	if second < 0 {
		day, second = day-1, second+secondsPerDay
	}
	start := len(w.buffer)
	w.AddMarkup("0000-00-00T00:00:00.000Z")
	text := w.buffer[start:]
	setPair := func(offset, number int) { text[offset], text[offset+1] = byte('0'+number/10), byte('0'+number%10) }
	if w.dateOffset > 0 && day == w.day {
		copy(text, w.buffer[w.dateOffset:][:len(time.DateOnly)])
	} else {
		year, month, dayOfMonth := value.UTC().Date()
		setPair(0, year/100%100)
		setPair(2, year%100)
		setPair(5, int(month))
		setPair(8, dayOfMonth)
		w.dateOffset, w.day = start, day
	}
	setPair(11, second/3600)
	setPair(14, second/60%60)
	setPair(17, second%60)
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
