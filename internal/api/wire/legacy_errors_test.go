package wire

import (
	"errors"
	"testing"
)

func TestOutOfOrderErrorIsExchangedWithRelease050(t *testing.T) {
	const staleCode = 10
	const text = "a later change came first, or the client's clock is behind; nothing was changed, so sign and send the request again: stale state"
	for message, expected := range map[string]int64{text: 0, "hold: " + text + "; minimum signing time 1700 s": 1700} {
		err := NewDecoder(AppendString([]byte{staleCode, 0}, message)).RemoteError()
		if !errors.Is(err, ErrOutOfOrder) || GetMinSigningTime(err) != expected {
			t.Errorf("%q decodes as %#v, expected ErrOutOfOrder with minimum signing time %d", message, err, expected)
		}
	}
	if sent := (&OutOfOrderError{MinSigningTime: 1700}).Error(); sent != text+"; minimum signing time 1700 s" {
		t.Errorf("text = %q, expected the one that release 0.5.0 parses", sent)
	}
}
