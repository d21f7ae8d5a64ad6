package s3api

import (
	"encoding/xml"
	"net/url"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func FuzzParseTarget(f *testing.F) {
	f.Add("/user/a%20b?prefix=a+b&uploads", "localhost:9000")
	f.Add("http://host", "user.localhost")
	f.Add("*", ".localhost")
	f.Fuzz(func(t *testing.T, rawTarget, host string) {
		domains := []string{"localhost"}
		parsed, err := parseTarget(new(wipe.Arena), rawTarget, host, domains)
		if err != nil {
			return
		}
		reparsed, err := parseTarget(new(wipe.Arena), string(sigv4.AppendEscapedPath(nil, parsed.path)), host, domains)
		if err != nil || reparsed.bucket != parsed.bucket || reparsed.key != parsed.key {
			t.Errorf("the signed form of %q gives %+v, %v, expected %+v", rawTarget, reparsed, err, parsed)
		}
	})
}

func FuzzUnescapeAgreesWithNetURL(f *testing.F) {
	for _, text := range []string{"a+b%20%C5%bc", "%", "%4", "%+4", "%_4", "%zz", "%ff"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := unescapeText(new(wipe.Arena), text, ' ')
		expected, expectedErr := url.QueryUnescape(text)
		if isValid := expectedErr == nil && utf8.ValidString(expected); isValid != (err == nil) || isValid && actual != expected {
			t.Errorf("unescapeText(%q) = %q, %v, expected %q, %v", text, actual, err, expected, expectedErr)
		}
	})
}

func FuzzRangeStaysWithinObject(f *testing.F) {
	f.Add("bytes=0-9223372036854775807", uint32(10))
	f.Add("bytes=-5", uint32(0))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		specifier, isValid := parseRangeSpecifier(header)
		selected, isSatisfiable := specifier.resolve(int64(size))
		if isValid && isSatisfiable && (selected.offset < 0 || selected.length <= 0 || selected.offset+selected.length > int64(size)) {
			t.Errorf("%q of %d bytes selects %+v", header, size, selected)
		}
	})
}

func FuzzXMLTextRoundTrip(f *testing.F) {
	f.Add("<a href=\"b\">&amp;]]>\r\n\tż")
	f.Fuzz(func(t *testing.T, text string) {
		var response httpserver.Response
		document := startXML(&response, "Root", xmlNamespace)
		document.addText("Text", text)
		document.finish()
		var decoded struct{ Text string }
		err := xml.Unmarshal(response.Body, &decoded)
		// XML 1.0 cannot represent most control characters.
		if !utf8.ValidString(text) || err != nil && strings.Contains(err.Error(), "illegal character code") {
			return
		}
		if err != nil || decoded.Text != text {
			t.Errorf("decoded %q, %v, expected %q", decoded.Text, err, text)
		}
	})
}
