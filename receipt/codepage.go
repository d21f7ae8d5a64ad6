package receipt

import (
	"strings"
	"sync"

	"golang.org/x/text/encoding/charmap"
)

// getConvertedDashes returns what a single-byte code page makes of the dash of signaturePrefix, which is
// the only character of a receipt that is not ASCII. No signature covers it.
var getConvertedDashes = sync.OnceValue(func() map[string]bool {
	// The dash is written in a code page, as one byte that is not UTF-8, or is replaced because ASCII lacks it.
	dashes := map[string]bool{"\ufffd": true, "-": true, "?": true, "???": true}
	// Or its three bytes of UTF-8 are read in a code page.
	for _, codePage := range charmap.All {
		if converted, err := codePage.NewDecoder().String(strings.TrimSpace(signaturePrefix)); err == nil && !strings.Contains(converted, "\ufffd") {
			dashes[converted] = true
		}
	}
	return dashes
})

// restoreDashes undoes that conversion in the signature lines of a signed note.
func restoreDashes(note string) string {
	body, signatures, found := strings.Cut(note, "\n\n")
	if !found || strings.Count(signatures, signaturePrefix) == strings.Count(signatures, "\n") {
		return note
	}
	lines := strings.Split(signatures, "\n")
	for index, line := range lines {
		// The conversion to runes turns each byte that is not UTF-8 into U+FFFD, as encoding/json does.
		if dash, signature, _ := strings.Cut(line, " "); getConvertedDashes()[string([]rune(dash))] {
			lines[index] = signaturePrefix + signature
		}
	}
	return body + "\n\n" + strings.Join(lines, "\n")
}

// restoreCheckpoints applies restoreDashes to the checkpoints of a decoded receipt and of its signer chain.
func restoreCheckpoints(members map[string]any) {
	if note, isText := members["checkpoint"].(string); isText {
		members["checkpoint"] = restoreDashes(note)
	}
	links, _ := members["signer_chain"].([]any)
	for _, link := range links {
		if linkMembers, isObject := link.(map[string]any); isObject {
			restoreCheckpoints(linkMembers)
		}
	}
}
