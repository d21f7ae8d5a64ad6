package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"strings"
	"testing"
)

func TestComputeHMACMatchesStandardLibrary(t *testing.T) {
	text := strings.Repeat("0123456789abcdefg", 12)
	for keyLength := range 3 * sha256.BlockSize {
		key, first, second := []byte(text[:keyLength]), text[keyLength:], text[:keyLength/2]
		expected := hmac.New(sha256.New, key)
		expected.Write([]byte(first + second))
		if actual := ComputeHMAC(key, first, second); !hmac.Equal(actual[:], expected.Sum(nil)) {
			t.Fatalf("key of %d bytes: HMAC = %x, expected %x", keyLength, actual, expected.Sum(nil))
		}
	}
}
