package seal

import (
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

const sealedRootFormatVersion = 1

// scalarField is the prime field of the Shamir polynomial.
var scalarField = group.Ristretto255 //nolint:staticcheck // It is deprecated for discrete logarithms; no group element is used.

// Recipient is a member and the seal key to encrypt its share to.
type Recipient struct {
	Member    wire.NodeID
	PublicKey PublicKey
}

// Share is a member's plaintext share of a root.
type Share struct {
	Member wire.NodeID
	Value  keymem.Key
}

// DestroyShares wipes the value of each share.
func DestroyShares(shares []Share) {
	for _, share := range shares {
		share.Value.Destroy()
	}
}

// SealedShare is a share encrypted to a seal key.
type SealedShare struct {
	Member wire.NodeID
	KeyID  KeyID
	// Digest commits to the plaintext share.
	Digest     [sha256.Size]byte
	Ciphertext []byte
}

// SealedRoot is the part of an epoch from which a majority of members recover its
// root. It contains no secret.
type SealedRoot struct {
	Cluster wire.ClusterID
	// Shares[i] is the value of the Shamir polynomial at i+1.
	Shares []SealedShare
}

// Threshold returns the number of shares that recover the root.
func (r *SealedRoot) Threshold() int { return len(r.Shares)/2 + 1 }

// GenerateRoot returns a fresh root, which the caller must destroy, and one
// encrypted share for each recipient. The root is obtained by recombining the
// shares, and two different majorities are checked to agree on it.
func GenerateRoot(cluster wire.ClusterID, recipients []Recipient) (keymem.Key, *SealedRoot, error) {
	root, encryptShares, err := GenerateUnsealedRoot(cluster, recipients)
	if err != nil {
		return keymem.Key{}, nil, err
	}
	sealed, err := encryptShares()
	if err != nil {
		root.Destroy()
		return keymem.Key{}, nil, err
	}
	return root, sealed, nil
}

// GenerateUnsealedRoot is GenerateRoot without the encryption, which takes most of the time and may run while
// root is in use. The caller must call encryptShares exactly once, which destroys the shares.
func GenerateUnsealedRoot(cluster wire.ClusterID, recipients []Recipient) (root keymem.Key, encryptShares func() (*SealedRoot, error), _ error) {
	sealed := &SealedRoot{Cluster: cluster, Shares: make([]SealedShare, len(recipients))}
	for index, recipient := range recipients {
		sealed.Shares[index] = SealedShare{Member: recipient.Member, KeyID: recipient.PublicKey.ID()}
	}
	if err := sealed.validate(); err != nil {
		return keymem.Key{}, nil, err
	}
	shares := sealed.generateShares()
	for index, share := range shares {
		sealed.Shares[index].Digest = sealed.computeDigest(share)
	}
	root, err := sealed.Combine(shares[:sealed.Threshold()])
	otherRoot, otherErr := sealed.Combine(shares[len(shares)-sealed.Threshold():])
	if err != nil || otherErr != nil || !root.Equal(otherRoot) {
		panic(fmt.Sprintf("fresh shares do not recombine to one root: errors %v and %v", err, otherErr))
	}
	otherRoot.Destroy()
	return root, func() (*SealedRoot, error) {
		defer DestroyShares(shares)
		for index, share := range shares {
			if err := sealed.encryptShare(&sealed.Shares[index], share, recipients[index].PublicKey); err != nil {
				return nil, fmt.Errorf("encrypt share of member %s: %w", share.Member, err)
			}
		}
		return sealed, nil
	}, nil
}

func (r *SealedRoot) generateShares() []Share {
	shares := make([]Share, len(r.Shares))
	keymem.Protect(func() {
		sharing := secretsharing.New(rand.Reader, uint(r.Threshold()-1), scalarField.RandomScalar(rand.Reader))
		for index, share := range sharing.Share(uint(len(shares))) {
			shares[index] = Share{Member: r.Shares[index].Member, Value: keymem.ImportKey(encodeScalar(share.Value))}
		}
	})
	return shares
}

func encodeScalar(scalar group.Scalar) []byte {
	encoded, err := scalar.MarshalBinary()
	if err != nil {
		panic(fmt.Sprintf("encode Ristretto255 scalar: %v", err))
	}
	return encoded
}

func (r *SealedRoot) bindShare(member wire.NodeID) []byte {
	return wire.AppendUint64(append([]byte("shredstore root share v1\x00"), r.Cluster[:]...), uint64(member))
}

func (r *SealedRoot) computeDigest(share Share) [sha256.Size]byte {
	return share.Value.Sum("shredstore share digest v1", r.bindShare(share.Member))
}

func (r *SealedRoot) encryptShare(sealed *SealedShare, share Share, encodedKey PublicKey) error {
	publicKey, err := encodedKey.parse()
	if err != nil {
		return err
	}
	share.Value.Expose(func(material []byte) {
		sealed.Ciphertext, err = hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), r.bindShare(share.Member), material)
	})
	return err
}

func (r *SealedRoot) decryptShare(sealed SealedShare, seed keymem.Key) (Share, error) {
	share := Share{Member: sealed.Member}
	exposePrivateKey(seed, func(privateKey hpke.PrivateKey) {
		plaintext, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.AES256GCM(), r.bindShare(sealed.Member), sealed.Ciphertext)
		if err == nil && len(plaintext) == keymem.KeySize {
			share.Value = keymem.ImportKey(plaintext)
		}
	})
	if err := r.VerifyShare(share); err != nil {
		share.Value.Destroy()
		return Share{}, err
	}
	return share, nil
}

func (r *SealedRoot) findMember(member wire.NodeID) int {
	return slices.IndexFunc(r.Shares, func(share SealedShare) bool { return share.Member == member })
}

// VerifyShare fails with wire.ErrCorrupt unless share is a share of this root.
func (r *SealedRoot) VerifyShare(share Share) error {
	index := r.findMember(share.Member)
	if index < 0 || share.Value.IsZero() || r.computeDigest(share) != r.Shares[index].Digest {
		return fmt.Errorf("share of member %s does not match the root's digests: %w", share.Member, wire.ErrCorrupt)
	}
	return nil
}

// Combine verifies shares and returns the root, which the caller must destroy.
// It ignores repeated shares and fails with wire.ErrUnavailable below Threshold.
func (r *SealedRoot) Combine(shares []Share) (root keymem.Key, err error) {
	values := map[int]keymem.Key{}
	for _, share := range shares {
		if err := r.VerifyShare(share); err != nil {
			return keymem.Key{}, err
		}
		values[r.findMember(share.Member)] = share.Value
	}
	if len(values) < r.Threshold() {
		return keymem.Key{}, fmt.Errorf("%d root shares are below the threshold of %d: %w",
			len(values), r.Threshold(), wire.ErrUnavailable)
	}
	keymem.Protect(func() { root, err = r.interpolateRoot(values) })
	return root, err
}

func (r *SealedRoot) interpolateRoot(values map[int]keymem.Key) (keymem.Key, error) {
	var points []secretsharing.Share
	for index, value := range values {
		point := secretsharing.Share{ID: scalarField.NewScalar().SetUint64(uint64(index + 1)), Value: scalarField.NewScalar()}
		var err error
		value.Expose(func(material []byte) { err = point.Value.UnmarshalBinary(material) })
		if err != nil {
			return keymem.Key{}, fmt.Errorf("share %d is not a scalar: %w", index, wire.ErrCorrupt)
		}
		points = append(points, point)
	}
	scalar, err := secretsharing.Recover(uint(r.Threshold()-1), points)
	if err != nil {
		return keymem.Key{}, fmt.Errorf("recombine %d shares: %w", len(points), err)
	}
	material, err := hkdf.Key(sha256.New, encodeScalar(scalar), r.Cluster[:], "shredstore root v1", keymem.KeySize)
	if err != nil {
		return keymem.Key{}, fmt.Errorf("derive root: %w", err)
	}
	return keymem.ImportKey(material), nil
}

func (r *SealedRoot) validate() error {
	if len(r.Shares) == 0 {
		return fmt.Errorf("sealed root has no shares: %w", wire.ErrInvalid)
	}
	members, keys := map[wire.NodeID]bool{}, map[KeyID]bool{}
	for _, share := range r.Shares {
		if members[share.Member] || keys[share.KeyID] {
			return fmt.Errorf("member %s or its seal key has two shares: %w", share.Member, wire.ErrInvalid)
		}
		members[share.Member], keys[share.KeyID] = true, true
	}
	return nil
}

// AppendTo appends the encoding of r to buffer.
func (r *SealedRoot) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, sealedRootFormatVersion), r.Cluster[:]...)
	buffer = wire.AppendUvarint(buffer, uint64(len(r.Shares)))
	for _, share := range r.Shares {
		buffer = append(wire.AppendUint64(buffer, uint64(share.Member)), share.KeyID[:]...)
		buffer = wire.AppendBytes(append(buffer, share.Digest[:]...), share.Ciphertext)
	}
	return buffer
}

// DecodeSealedRoot reads the output of AppendTo. The result does not alias the input.
func DecodeSealedRoot(decoder *wire.Decoder) (*SealedRoot, error) {
	const minShareBytes = 8 + 2*sha256.Size + 1
	if version := decoder.Byte(); version != sealedRootFormatVersion {
		return nil, fmt.Errorf("sealed root has format version %d, expected %d: %w",
			version, sealedRootFormatVersion, wire.ErrInvalid)
	}
	sealed := new(SealedRoot)
	decoder.Fill(sealed.Cluster[:])
	sealed.Shares = make([]SealedShare, decoder.Count(minShareBytes))
	for index := range sealed.Shares {
		share := &sealed.Shares[index]
		share.Member = wire.NodeID(decoder.Uint64())
		decoder.Fill(share.KeyID[:])
		decoder.Fill(share.Digest[:])
		share.Ciphertext = slices.Clone(decoder.Bytes())
	}
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	return sealed, sealed.validate()
}
