package payload

import (
	"errors"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/formpolicy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// maxFormFieldBytes bounds what precedes the file, and what follows it. It is
// S3's limit of 20 KB, plus the 4 KiB that the parser reads ahead.
const maxFormFieldBytes = 24 << 10

var (
	errFormTooLarge  = model.NewError(http.StatusBadRequest, "MaxPostPreDataLengthExceededError", "The form's fields before or after the file exceed 20 KB.")
	errMalformedForm = model.NewError(http.StatusBadRequest, "MalformedPOSTRequest", "The body is not well-formed multipart/form-data.")
)

// Form is a browser's POST upload, read up to the start of its file.
type Form struct {
	// Fields has names in lower case.
	Fields   []model.Field
	Policy   *formpolicy.Policy
	body     recordingReader
	source   io.LimitedReader
	file     *multipart.Part
	FileName string
}

// recordingReader keeps the error of source, because the multipart parser reports a header that it truncates as malformed.
type recordingReader struct {
	source io.Reader
	err    error
}

func (r *recordingReader) Read(buffer []byte) (count int, _ error) {
	count, r.err = r.source.Read(buffer)
	return count, r.err
}

// GetField returns the value of the field with the lower-case name, or the empty string.
func (f *Form) GetField(name string) string {
	value, _ := sigv4.FindField(f.Fields, name)
	return value
}

// classifyFormError explains a failure of the multipart parser.
func (f *Form) classifyFormError() error {
	switch {
	case f.source.N == 0:
		return errFormTooLarge
	case errors.Is(f.body.err, os.ErrDeadlineExceeded), errors.Is(f.body.err, httpserver.ErrReadInterrupted):
		return ClassifyReadError(f.body.err)
	}
	return errMalformedForm
}

// ReadForm reads the fields of a POST form, up to the start of its file.
func ReadForm(r *incoming.Request) (*Form, error) {
	mediaType, parameters := parseFormHeader(r.GetHeader("content-type"))
	switch {
	case mediaType != "multipart/form-data":
		return nil, model.ErrPreconditionFailed.WithMessage("A POST to a bucket must have the Content-Type multipart/form-data.")
	case r.HTTP.LacksFraming:
		return nil, model.ErrMissingLength
	}
	f := &Form{body: recordingReader{source: r.HTTP.Body}}
	f.source = io.LimitedReader{R: &f.body, N: maxFormFieldBytes}
	var parts *multipart.Reader
	// The parser's buffer, which the file passes through, is then zeroed when it is collected.
	keymem.Protect(func() { parts = multipart.NewReader(&f.source, parameters["boundary"]) })
	for {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF means a truncated form.
			return nil, model.ErrInvalidArgument.WithMessage("The form has no field named file.")
		} else if err != nil {
			return nil, f.classifyFormError()
		}
		_, disposition := parseFormHeader(part.Header.Get("Content-Disposition"))
		name := strings.ToLower(disposition["name"])
		if name == "file" {
			f.file, f.FileName = part, findFileName(disposition)
			f.source.N = math.MaxInt64 // FormFile enforces the limits from here on.
			return f, nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, f.classifyFormError()
		}
		if model.IndexField(f.Fields, name) >= 0 || !utf8.Valid(value) {
			return nil, model.ErrInvalidArgument.WithMessage("The form field %.64q is repeated or is not UTF-8.", name)
		}
		f.Fields = append(f.Fields, model.Field{Name: name, Value: string(value)})
	}
}
