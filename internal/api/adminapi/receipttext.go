package adminapi

import (
	"bytes"
	"encoding/json"
)

// EscapeReceipt returns the JSON of a receipt in ASCII. Windows PowerShell decodes redirected output in
// a legacy code page, which would corrupt the only other character, the dash of a signature line.
func EscapeReceipt(encoded json.RawMessage) json.RawMessage {
	return bytes.ReplaceAll(encoded, []byte("\u2014"), []byte(`\u2014`))
}

// UnescapeReceipt undoes EscapeReceipt, so that a receipt has the same bytes from every release. Each dash follows the escape of a line break.
func UnescapeReceipt(encoded json.RawMessage) json.RawMessage {
	return bytes.ReplaceAll(encoded, []byte(`n\u2014`), []byte("n\u2014"))
}
