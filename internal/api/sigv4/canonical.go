// Package sigv4 signs and verifies AWS Signature Version 4 for S3, STS
// and KMS: in headers, in presigned URLs and in aws-chunked payloads. It depends on
// no HTTP server and on nothing of the gateway.
package sigv4

import (
	"cmp"
	"slices"
	"strings"
)

// The services that a signature can name.
const (
	ServiceS3  = "s3"
	ServiceSTS = "sts"
	ServiceKMS = "kms"
)

const (
	algorithm   = "AWS4-HMAC-SHA256"
	scopeSuffix = "/aws4_request"
	timeLayout  = "20060102T150405Z"
	dateLength  = len("20060102")
)

// Values of x-amz-content-sha256 with a fixed meaning.
const (
	EmptyPayloadHash         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	StreamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// Field is a header, whose Name is in lower case, or a decoded query parameter.
type Field struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// FindField returns the value of the first field with the given name.
func FindField(fields []Field, name string) (value string, found bool) {
	for index := range fields {
		if fields[index].Name == name {
			return fields[index].Value, true
		}
	}
	return "", false
}

var unreservedBytes = func() (table [256]bool) {
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~" {
		table[character] = true
	}
	return table
}()

// MaxEscapedBytes is the length of an escaped byte.
const MaxEscapedBytes = len("%00")

// AppendEscapedPath appends path with every byte percent-encoded except '/' and
// the unreserved characters of RFC 3986.
func AppendEscapedPath(buffer []byte, path string) []byte {
	return appendEscaped(buffer, path, true)
}

func appendEscaped(buffer []byte, text string, keepsSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(text) {
		if character := text[index]; unreservedBytes[character] || keepsSlash && character == '/' {
			buffer = append(buffer, character)
		} else {
			buffer = append(buffer, '%', digits[character>>4], digits[character&0xf])
		}
	}
	return buffer
}

// AppendCanonicalQuery appends the parameters escaped and sorted. The result is
// also a valid query string.
func AppendCanonicalQuery(buffer []byte, query []Field) []byte {
	if len(query) == 0 {
		return buffer
	}
	return appendSortedQuery(buffer, query)
}

func appendSortedQuery(buffer []byte, query []Field) []byte {
	var storage [16]Field
	sorted := append(storage[:0], query...)
	slices.SortFunc(sorted, func(left, right Field) int {
		return cmp.Or(compareEscaped(left.Name, right.Name), compareEscaped(left.Value, right.Value))
	})
	for index, parameter := range sorted {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = appendEscaped(append(appendEscaped(buffer, parameter.Name, false), '='), parameter.Value, false)
	}
	return buffer
}

// compareEscaped orders texts as their escaped forms sort: '%' precedes every
// unreserved character.
func compareEscaped(left, right string) int {
	for index := range min(len(left), len(right)) {
		switch first, second := left[index], right[index]; {
		case first == second:
		case unreservedBytes[first] == unreservedBytes[second]:
			return cmp.Compare(first, second)
		case unreservedBytes[first]:
			return 1
		default:
			return -1
		}
	}
	return cmp.Compare(len(left), len(right))
}

// Message is the part of an HTTP request that a signature covers.
type Message struct {
	Method string
	// Path is percent-decoded.
	Path  string
	Query []Field
	// Headers includes "host".
	Headers []Field
	// PayloadHash is the hexadecimal SHA-256 of the body or one of the constants.
	PayloadHash string
}

// estimateCanonicalBytes is an upper bound for appendCanonical, if signedHeaders
// repeats no name.
func (m *Message) estimateCanonicalBytes(signedHeaders string) int {
	const separatorBytes = 8
	total := len(m.Method) + MaxEscapedBytes*len(m.Path) + 3*len(signedHeaders) + len(m.PayloadHash) + separatorBytes
	for _, parameter := range m.Query {
		total += MaxEscapedBytes*(len(parameter.Name)+len(parameter.Value)) + len("&=")
	}
	for _, header := range m.Headers {
		total += len(header.Value) + len(",")
	}
	return total
}

// appendCanonical appends the canonical request. signedHeaders is a list of
// lower-case names separated by semicolons.
func (m *Message) appendCanonical(buffer []byte, signedHeaders string) []byte {
	buffer = append(append(buffer, m.Method...), '\n')
	buffer = append(AppendEscapedPath(buffer, cmp.Or(m.Path, "/")), '\n')
	buffer = append(AppendCanonicalQuery(buffer, m.Query), '\n')
	// Sorting costs more than it saves, unless the request has many headers.
	var sorted SortedFields
	if len(m.Headers) > typicalFieldCount {
		sorted = SortFields(nil, m.Headers)
	}
	for name := range strings.SplitSeq(signedHeaders, ";") {
		buffer = append(append(buffer, name...), ':')
		candidates, separator := m.Headers, ""
		if sorted != nil {
			candidates = sorted.FindAll(name)
		}
		for index := range candidates {
			if header := &candidates[index]; header.Name == name {
				buffer = appendTrimmed(append(buffer, separator...), header.Value)
				separator = ","
			}
		}
		buffer = append(buffer, '\n')
	}
	return appendAll(buffer, "\n", signedHeaders, "\n", m.PayloadHash)
}

// appendTrimmed appends value without surrounding whitespace, and with each
// inner run of spaces and tabs reduced to one space.
func appendTrimmed(buffer []byte, value string) []byte {
	if strings.IndexByte(value, ' ') < 0 && strings.IndexByte(value, '\t') < 0 {
		return append(buffer, value...)
	}
	separator := ""
	for word := range strings.FieldsFuncSeq(value, func(character rune) bool { return character == ' ' || character == '\t' }) {
		buffer = appendAll(buffer, separator, word)
		separator = " "
	}
	return buffer
}

func appendAll(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}
