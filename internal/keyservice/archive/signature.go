package archive

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

const (
	signaturePurpose = "key archive file"
	// A signed file's body is followed by a signing key and a signature.
	signatureBytes = ed25519.PublicKeySize + ed25519.SignatureSize
)

// ErrUnauthenticated means that the key nodes did not write some of the archive.
var ErrUnauthenticated = fmt.Errorf("someone other than the key nodes has written to the repository: %w", wire.ErrCorrupt)

// encodeStatement covers the whole name, which holds the cluster, the kind and the marks.
func encodeStatement(name string, body []byte) []byte {
	digest := sha256.Sum256(body)
	return append(digest[:], name...)
}

// FileSigner returns the signing key and signature of an archive file, and signs nothing else.
type FileSigner func(name string, body []byte) ([]byte, error)

// NewFileSigner signs with the signing key of store.
func NewFileSigner(store *seal.Store) FileSigner {
	return func(name string, body []byte) ([]byte, error) {
		identity, _ := store.Identity()
		signature, err := store.SignStatement(signaturePurpose, encodeStatement(name, body))
		return slices.Concat(identity.SigningKey, signature), err
	}
}

// signFile returns what follows body in the file called name. It is empty until every
// node can read it.
func (s Source) signFile(name string, body []byte) ([]byte, error) {
	if s.Sign == nil || s.State.View().Version < wire.ClusterVersion2 {
		return nil, nil
	}
	return s.Sign(name, body)
}

// getSignersHash returns the hash of the member set that signs a base of view and every
// later file. It is zero while a replaced member still votes, and so may lead.
func (s Source) getSignersHash(view *state.View) receipt.Hash {
	isReplaced := func(voter wire.ReplicaID) bool {
		return !slices.ContainsFunc(view.ListParticipants(), func(member *state.Member) bool { return member.Replica == voter })
	}
	if s.Sign == nil || view.Version < wire.ClusterVersion2 || slices.ContainsFunc(s.ListVoters(), isReplaced) {
		return receipt.Hash{}
	}
	return view.GetApprovedSigners().Hash()
}

// findSigner returns the key that made signature, or zero if there is none or it is invalid.
func findSigner(name string, body, signature []byte) receipt.PublicKey {
	if len(signature) == signatureBytes {
		signingKey := receipt.PublicKey(signature)
		if seal.VerifyStatement(signingKey, signaturePurpose, encodeStatement(name, body), signature[len(signingKey):]) {
			return signingKey
		}
	}
	return receipt.PublicKey{}
}

// checkSigners fails unless each key of signedFiles, which maps it to one of its files,
// belongs to the member set of pin or to one that follows it in a valid signer chain.
func checkSigners(restored *state.State, pin seal.SignersPin, signedFiles map[receipt.PublicKey]string) error {
	view := restored.View()
	memberSets := []receipt.MemberSet{view.InitialSigners}
	for _, link := range view.SignerChain {
		memberSets = append(memberSets, link.Members)
	}
	index := slices.IndexFunc(memberSets, func(members receipt.MemberSet) bool { return seal.NewSignersPin(members.Hash()) == pin })
	if index < 0 {
		return fmt.Errorf("the key archive lacks the members that the seal store expects, so it is older than the seal store or %w", ErrUnauthenticated)
	}
	verifier := receipt.NewVerifier(receipt.NewTrust(receipt.ClusterID(restored.Cluster()), memberSets[index]))
	if err := verifier.VerifySignerChain(view.SignerChain[index:]); err != nil {
		return fmt.Errorf("%w: %w", err, ErrUnauthenticated)
	}
	for _, member := range slices.Concat(memberSets[index:]...) {
		delete(signedFiles, member.PublicKey)
	}
	for _, name := range signedFiles {
		return fmt.Errorf("key archive file %s has no valid signature of a member: %w", name, ErrUnauthenticated)
	}
	return nil
}
