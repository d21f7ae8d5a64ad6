package pki

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"encoding/json"
	"io"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// maxPresentedLinkCount bounds the replacements that a key node can have missed
// and still recognize the new members without the authority.
const maxPresentedLinkCount = 32

// signerChainOID is under the arc for examples, since these certificates never leave the cluster.
var signerChainOID = asn1.ObjectIdentifier{2, 999, 1}

// Membership is what a key node has learned from the key service's state. With it
// key nodes authenticate each other by their seal stores' signing keys alone.
type Membership struct {
	// Incarnation and Sequence order the states.
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	// Trust and SignerChain are as in a receipt.
	Trust       receipt.Trust  `json:"trust"`
	SignerChain []receipt.Link `json:"signer_chain"`
	// Members also holds an outgoing member, and a replaced one that still votes.
	Members receipt.MemberSet `json:"members"`
	// RetiredKeys get wire.RoleCandidate, with which a node learns that it was replaced.
	RetiredKeys  []receipt.PublicKey `json:"retired_keys"`
	RemovedNodes []wire.NodeID       `json:"removed_nodes"`
}

func (m *Membership) isBehind(other *Membership) bool {
	return m.Incarnation < other.Incarnation || (m.Incarnation == other.Incarnation && m.Sequence < other.Sequence)
}

// chainSuffix is the end of a signer chain.
type chainSuffix struct {
	InitialMembers receipt.MemberSet `json:"initial_members"`
	Offset         int               `json:"offset"`
	Links          []receipt.Link    `json:"links"`
}

// decodeChainSuffix returns zero unless proof has a well-formed suffix.
func decodeChainSuffix(proof *x509.Certificate) (suffix chainSuffix) {
	if json.Unmarshal(findExtension(proof, signerChainOID), &suffix) != nil {
		return chainSuffix{}
	}
	return suffix
}

func containsMember(members receipt.MemberSet, name string, signingKey receipt.PublicKey) bool {
	return slices.ContainsFunc(members, func(member receipt.Member) bool { return member.Name == name && member.PublicKey == signingKey })
}

// getRole returns the role of the holder of a verified proof, or wire.RoleUnenrolled.
func (m *Membership) getRole(proof *x509.Certificate, signingKey receipt.PublicKey) wire.Role {
	switch name := proof.Subject.CommonName; {
	case slices.Contains(m.RemovedNodes, wire.NewNodeID(name)):
	case containsMember(m.Members, name, signingKey) || containsMember(m.findLaterMembers(proof), name, signingKey):
		return wire.RoleKey
	case slices.Contains(m.RetiredKeys, signingKey):
		return wire.RoleCandidate
	}
	return wire.RoleUnenrolled
}

// wasIssuedToReplacedMember reports whether leaf is from Authority.IssueMemberCertificate
// for a member whose name another now has. RemovedNodes cannot hold that name. A member that
// was replaced under another name may still vote, so only the authority revokes its certificate.
func (m *Membership) wasIssuedToReplacedMember(leaf *x509.Certificate) bool {
	name := leaf.Subject.CommonName
	isNameInUse := slices.ContainsFunc(m.Members, func(member receipt.Member) bool { return member.Name == name })
	return isNameInUse && slices.ContainsFunc(m.RetiredKeys, func(signingKey receipt.PublicKey) bool {
		return hex.EncodeToString(signingKey[:]) == leaf.Subject.SerialNumber && !containsMember(m.Members, name, signingKey)
	})
}

// findLaterMembers returns the members after the links in proof that m lacks, if
// those continue its signer chain.
func (m *Membership) findLaterMembers(proof *x509.Certificate) receipt.MemberSet {
	suffix := decodeChainSuffix(proof)
	knownCount := len(m.SignerChain) - suffix.Offset
	if m.Incarnation == 0 || knownCount < 0 || knownCount >= len(suffix.Links) {
		return nil
	}
	members, _ := receipt.NewVerifier(&m.Trust).VerifyChain(slices.Concat(m.SignerChain, suffix.Links[knownCount:]))
	return members
}

// CertificateSigner is a seal store that signs the DER body of a certificate.
type CertificateSigner interface {
	SignCertificate(body []byte) (signature []byte, err error)
}

// storeSigner lets crypto/x509 sign with a seal store. A DER certificate cannot
// be mistaken for the store's other messages, which start with text.
type storeSigner struct {
	CertificateSigner
	publicKey ed25519.PublicKey
}

func (s storeSigner) Public() crypto.PublicKey { return s.publicKey }

func (s storeSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.SignCertificate(message)
}

// createProof returns a self-signed certificate of a seal store's signing key. It
// says that the node called name holds the TLS key publicKey, and does not expire.
func createProof(signer storeSigner, name string, publicKey ed25519.PublicKey, membership *Membership) ([]byte, error) {
	offset := max(len(membership.SignerChain)-maxPresentedLinkCount, 0)
	encoded, err := json.Marshal(chainSuffix{InitialMembers: membership.Trust.Members, Offset: offset, Links: membership.SignerChain[offset:]})
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, SubjectKeyId: publicKey,
		ExtraExtensions: []pkix.Extension{{Id: signerChainOID, Value: encoded}},
	}
	return x509.CreateCertificate(rand.Reader, template, template, signer.publicKey, signer)
}

// verifyProof returns the signing key that vouches for the name and key of leaf.
func verifyProof(proof, leaf *x509.Certificate) (receipt.PublicKey, bool) {
	signingKey, _ := proof.PublicKey.(ed25519.PublicKey)
	leafKey, _ := leaf.PublicKey.(ed25519.PublicKey)
	if signingKey == nil || leafKey == nil || !bytes.Equal(proof.SubjectKeyId, leafKey) || proof.Subject.CommonName != leaf.Subject.CommonName ||
		!ed25519.Verify(signingKey, proof.RawTBSCertificate, proof.Signature) {
		return receipt.PublicKey{}, false
	}
	return receipt.PublicKey(signingKey), true
}
