package lookup

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// A listing entry is the subject's prefix, listingFormat, and the
// zero-padded user ID under AES-GCM. An entry of format 1, from below wire.ClusterVersion3, has neither format byte nor tag, so its
// length tells it apart.
const (
	listingFormat       = 2
	listingHeaderBytes  = listingSubjectBytes + 1
	listingPaddingBytes = 16
	listingLabel        = "shredstore user listing v2"
	format1ListingLabel = "shredstore user listing v1"
)

// listingNonce is constant, because each user key encrypts one user ID.
var listingNonce = make([]byte, keymem.NonceSize)

func encodeListingEntry(subject wire.Subject, key keymem.UserKey, userID string) []byte {
	padded := make([]byte, (len(userID)+listingPaddingBytes-1)/listingPaddingBytes*listingPaddingBytes)
	copy(padded, userID)
	entry := append(make([]byte, 0, listingHeaderBytes+len(padded)+keymem.TagSize), subject[:listingSubjectBytes]...)
	entry = append(entry, listingFormat)
	cipher := key.DeriveCipher(listingLabel, entry)
	defer cipher.Destroy()
	return cipher.Seal(entry, listingNonce, padded, nil)
}

// decodeListingEntry returns the user ID in entry. With another user's key or a modified entry
// the result is empty or, in format 1, arbitrary, so the caller must check it against the subject.
func decodeListingEntry(entry []byte, key keymem.UserKey) string {
	var padded []byte
	if len(entry)%listingPaddingBytes == listingSubjectBytes {
		padded = applyFormat1Keystream(key, bytes.Clone(entry[listingSubjectBytes:]))
	} else {
		cipher := key.DeriveCipher(listingLabel, entry[:listingHeaderBytes])
		defer cipher.Destroy()
		padded, _ = cipher.Open(nil, listingNonce, entry[listingHeaderBytes:], nil)
	}
	return string(bytes.TrimRight(padded, "\x00"))
}

// applyFormat1Keystream encrypts or decrypts data in place, and returns it.
func applyFormat1Keystream(key keymem.UserKey, data []byte) []byte {
	for offset := 0; offset < len(data); offset += sha256.Size {
		keystream := key.Sum(format1ListingLabel, []byte{byte(offset)})
		subtle.XORBytes(data[offset:], data[offset:], keystream[:])
	}
	return data
}
