package keymem

import (
	"bytes"
	"crypto/ecdh"
	"testing"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // See exchange.go.

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Release 0.2.0 uses crypto/ecdh.
func TestKeyAgreementMatchesTheStandardLibraryAndAllocatesNothing(t *testing.T) {
	ephemeralKey, peer := newEphemeralKey(), testutil.RequireValue(ecdh.X25519().GenerateKey(nil))
	defer ephemeralKey.Release()
	peerKey := EphemeralPublicKey(peer.PublicKey().Bytes())
	expected := testutil.RequireValue(peer.ECDH(testutil.RequireValue(ecdh.X25519().NewPublicKey(ephemeralKey.publicKey[:]))))
	testutil.RequireValue(ephemeralKey.getSharedKey(peerKey)).Expose(func(actual []byte) {
		if !bytes.Equal(actual, expected) {
			t.Error("the shared keys differ")
		}
	})
	// The arena's growth averages to less than one allocation over this many runs.
	allocationCount := testing.AllocsPerRun(2000, func() {
		sharedKey, _ := computeSharedKey(ephemeralKey.privateKey, peerKey)
		sharedKey.Destroy()
		ephemeralKey.privateKey.Expose(func(material []byte) { x25519.KeyGen((*x25519.Key)(&ephemeralKey.publicKey), (*x25519.Key)(material)) })
	})
	if allocationCount != 0 {
		t.Errorf("a key generation and an agreement make %.1f allocations, expected 0", allocationCount)
	}
}
