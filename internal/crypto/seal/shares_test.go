package seal_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func createMembers(count int) (stores []*seal.Store, recipients []seal.Recipient) {
	for index := range count {
		store := testutil.RequireValue(seal.Open(new(sealtest.Device)))
		key := testutil.RequireValue(store.GenerateKey(seal.Checkpoint{}))
		stores = append(stores, store)
		recipients = append(recipients, seal.Recipient{Member: wire.NodeID(100 - index), PublicKey: key.PublicKey})
	}
	return stores, recipients
}

func generateRoot(recipients []seal.Recipient) (keymem.Key, *seal.SealedRoot) {
	root, sealed, err := seal.GenerateRoot(testCluster, recipients)
	return root, testutil.RequireValue(seal.DecodeSealedRoot(wire.NewDecoder(testutil.RequireValue(sealed, err).AppendTo(nil))))
}

func TestExactlyTheMajoritiesRecoverTheRoot(t *testing.T) {
	for memberCount := 1; memberCount <= 5; memberCount++ {
		stores, recipients := createMembers(memberCount)
		root, sealed := generateRoot(recipients)
		for subset := range 1 << memberCount {
			var shares []seal.Share
			for index, store := range stores {
				if subset&(1<<index) != 0 {
					shares = append(shares, testutil.RequireValue(store.OpenShare(sealed)))
				}
			}
			recovered, err := sealed.Combine(slices.Repeat(shares, 2))
			if 2*len(shares) <= memberCount {
				testutil.RequireError(t, err, wire.ErrUnavailable)
			} else if err != nil || !recovered.Equal(root) {
				t.Fatalf("subset %b of %d members: another root, or the error %v", subset, memberCount, err)
			}
		}
	}
}

// Dropping members lowers Threshold, which makes Combine interpolate a minority.
func TestMinorityInterpolatesAnotherRoot(t *testing.T) {
	stores, recipients := createMembers(5)
	root, sealed := generateRoot(recipients)
	sealed.Shares = sealed.Shares[:3]
	shares := []seal.Share{testutil.RequireValue(stores[0].OpenShare(sealed)), testutil.RequireValue(stores[1].OpenShare(sealed))}
	if testutil.RequireValue(sealed.Combine(shares)).Equal(root) {
		t.Fatal("two of five shares determine the root")
	}
}

func TestAlteredSharesAreRejected(t *testing.T) {
	stores, recipients := createMembers(3)
	for _, modify := range []func(*seal.SealedRoot){
		func(sealed *seal.SealedRoot) { sealed.Cluster[0]++ },
		func(sealed *seal.SealedRoot) { sealed.Shares[0].Member++ },
		func(sealed *seal.SealedRoot) { sealed.Shares[0].Digest[0]++ },
		func(sealed *seal.SealedRoot) { sealed.Shares[0].Ciphertext[0]++ },
		func(sealed *seal.SealedRoot) { sealed.Shares[0].Ciphertext = nil },
	} {
		_, sealed := generateRoot(recipients)
		modify(sealed)
		testutil.RequireError(t, getError(stores[0].OpenShare(sealed)), wire.ErrCorrupt)
	}
	_, first := generateRoot(recipients)
	_, second := generateRoot(recipients)
	mixed := []seal.Share{testutil.RequireValue(stores[0].OpenShare(first)), testutil.RequireValue(stores[1].OpenShare(second))}
	testutil.RequireError(t, getError(second.Combine(mixed)), wire.ErrCorrupt)
}

func TestGenerateRootRejectsInvalidRecipients(t *testing.T) {
	_, valid := createMembers(2)
	for _, recipients := range [][]seal.Recipient{
		nil,
		{valid[0], {Member: valid[0].Member, PublicKey: valid[1].PublicKey}},
		{valid[0], {Member: valid[1].Member, PublicKey: valid[0].PublicKey}},
		{valid[0], {Member: valid[1].Member, PublicKey: valid[1].PublicKey[1:]}},
	} {
		_, _, err := seal.GenerateRoot(testCluster, recipients)
		testutil.RequireError(t, err, wire.ErrInvalid)
	}
}

func FuzzDecodeSealedRoot(f *testing.F) {
	f.Add((&seal.SealedRoot{Shares: []seal.SealedShare{{Member: 1, Ciphertext: []byte("share")}}}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed, err := seal.DecodeSealedRoot(wire.NewDecoder(data))
		if err == nil && !reflect.DeepEqual(testutil.RequireValue(seal.DecodeSealedRoot(wire.NewDecoder(sealed.AppendTo(nil)))), sealed) {
			t.Fatal("the encoding does not round-trip")
		}
	})
}
