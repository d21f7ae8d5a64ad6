package envelope

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Apps keep messages for years, so this opens one by the description in docs/reference/storage-formats.md alone.
func TestMessageHasTheDocumentedFormat(t *testing.T) {
	userKey := keymem.UserKey{Key: keymem.GenerateKey()}
	defer userKey.Destroy()
	message := EncryptMessage(userKey, []byte("caption"), map[string]string{"b": "", "a": "xy"})
	var messageKey []byte
	userKey.Expose(func(material []byte) {
		derivation := hmac.New(sha256.New, material)
		derivation.Write(append([]byte("shredstore message v1\x00"), message[:17]...))
		messageKey = derivation.Sum(nil)
	})
	aead := testutil.RequireValue(cipher.NewGCM(testutil.RequireValue(aes.NewCipher(messageKey))))
	plaintext, err := aead.Open(nil, make([]byte, 12), message[17:], []byte("\x00\x00\x00\x01a\x00\x00\x00\x02xy\x00\x00\x00\x01b\x00\x00\x00\x00"))
	if err != nil || string(plaintext) != "caption" || message[0] != 1 {
		t.Errorf("message of format %d opens as %q with error %v", message[0], plaintext, err)
	}
}

func TestCursorDoesNotOpenAsAMessage(t *testing.T) {
	userKey := keymem.UserKey{Key: keymem.GenerateKey()}
	defer userKey.Destroy()
	if state, err := DecryptMessage(userKey, EncryptCursor(userKey, []byte("state")), nil); err == nil {
		t.Errorf("a cursor opens as the message %q", state)
	}
}
