package keymem

import "crypto/subtle"

// Rewrap moves wrapped from source to c, keeping its nonce, and checks that the
// result unwraps to the same key. It returns ErrAuthentication if either
// wrapping does not open. It overwrites the two keys of scratch, does not
// allocate, and is not safe for concurrent use.
func (c *Cipher) Rewrap(wrapped *WrappedKey, source *Cipher, additionalData []byte, scratch RewrapScratch) (err error) {
	original, reopened := scratch.original.getMaterial(), scratch.reopened.getMaterial()
	nonce, ciphertext := wrapped[:NonceSize], wrapped[NonceSize:]
	Protect(func() {
		if _, err = source.Open(original[:0], nonce, ciphertext, additionalData); err != nil {
			return
		}
		c.Seal(ciphertext[:0], nonce, original[:], additionalData)
		_, err = c.Open(reopened[:0], nonce, ciphertext, additionalData)
		if subtle.ConstantTimeCompare(original[:], reopened[:]) != 1 {
			err = ErrAuthentication
		}
	})
	return err
}

// RewrapScratch is the key memory that consecutive calls of Rewrap share. It holds
// the last key until Destroy.
type RewrapScratch struct{ original, reopened Key }

// NewRewrapScratch returns scratch memory, which the caller must destroy.
func NewRewrapScratch() RewrapScratch {
	original, _ := allocateKey()
	reopened, _ := allocateKey()
	return RewrapScratch{original: original, reopened: reopened}
}

// Destroy wipes the scratch memory.
func (s RewrapScratch) Destroy() {
	s.original.Destroy()
	s.reopened.Destroy()
}
