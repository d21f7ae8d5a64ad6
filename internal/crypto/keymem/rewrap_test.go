package keymem_test

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

func TestRewrapEqualsWrapUnderTheNewKey(t *testing.T) {
	source, destination := keymem.GenerateKey().NewCipher(), keymem.GenerateKey().NewCipher()
	key, nonce, additionalData := keymem.GenerateKey(), keymem.GenerateNonce(), []byte("position")
	scratch := keymem.NewRewrapScratch()
	defer scratch.Destroy()
	original, wrapped := source.Wrap(key, nonce, additionalData), new(keymem.WrappedKey)
	var err error
	allocationCount := testing.AllocsPerRun(10, func() {
		*wrapped = original
		err = destination.Rewrap(wrapped, source, additionalData, scratch)
	})
	if expected := destination.Wrap(key, nonce, additionalData); err != nil || *wrapped != expected || allocationCount != 0 {
		t.Errorf("Rewrap = %x with error %v and %v allocations, expected %x and none", *wrapped, err, allocationCount, expected)
	}
	if err := destination.Rewrap(&original, source, nil, scratch); !errors.Is(err, keymem.ErrAuthentication) {
		t.Errorf("Rewrap with other additional data: error = %v, expected ErrAuthentication", err)
	}
}
