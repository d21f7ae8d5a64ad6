package s3xml

import (
	"encoding/xml"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
)

func FuzzXMLTextRoundTrip(f *testing.F) {
	f.Add("<a href=\"b\">&amp;]]>\r\n\tż")
	f.Fuzz(func(t *testing.T, text string) {
		var response httpserver.Response
		document := Start(&response, "Root", Namespace)
		document.AddText("Text", text)
		document.Finish()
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
