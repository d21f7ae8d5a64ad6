package incoming

import (
	"net/url"
	"testing"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func FuzzParseTarget(f *testing.F) {
	f.Add("/user/a%20b?prefix=a+b&uploads", "localhost:9000")
	f.Add("http://host", "user.localhost")
	f.Add("*", ".localhost")
	f.Fuzz(func(t *testing.T, rawTarget, host string) {
		domains := []string{"localhost"}
		parsed, err := ParseTarget(new(wipe.Arena), rawTarget, host, domains)
		if err != nil {
			return
		}
		reparsed, err := ParseTarget(new(wipe.Arena), string(sigv4.AppendEscapedPath(nil, parsed.Path)), host, domains)
		if err != nil || reparsed.Bucket != parsed.Bucket || reparsed.Key != parsed.Key {
			t.Errorf("the signed form of %q gives %+v, %v, expected %+v", rawTarget, reparsed, err, parsed)
		}
	})
}

func FuzzUnescapeAgreesWithNetURL(f *testing.F) {
	for _, text := range []string{"a+b%20%C5%bc", "%", "%4", "%+4", "%_4", "%zz", "%ff"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := UnescapeText(new(wipe.Arena), text, ' ')
		expected, expectedErr := url.QueryUnescape(text)
		if isValid := expectedErr == nil && utf8.ValidString(expected); isValid != (err == nil) || isValid && actual != expected {
			t.Errorf("unescapeText(%q) = %q, %v, expected %q, %v", text, actual, err, expected, expectedErr)
		}
	})
}
