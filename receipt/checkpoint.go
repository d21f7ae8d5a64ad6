package receipt

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

const (
	originPrefix     = "shredstore/"
	membersPrefix    = "members "
	signaturePrefix  = "— "
	bodyLineCount    = 4
	cosignatureBytes = 4 + 8 + ed25519.SignatureSize
)

// Checkpoint is a state of a cluster's receipt log.
type Checkpoint struct {
	Cluster ClusterID
	Size    uint64
	// RootHash is the RFC 6962 hash of the first Size entries.
	RootHash Hash
	// MembersHash is MemberSet.Hash of the newest member set among those entries,
	// or of the initial set. Only a majority of that set attests erasures, so the
	// cosignature of an outgoing member approves nothing but its replacement.
	MembersHash Hash
}

// appendBody appends the C2SP tlog-checkpoint text, which has one extension line.
func (c Checkpoint) appendBody(buffer []byte) []byte {
	encode := base64.StdEncoding.EncodeToString
	return fmt.Appendf(buffer, "%s%s\n%d\n%s\n%s%s\n",
		originPrefix, c.Cluster, c.Size, encode(c.RootHash[:]), membersPrefix, encode(c.MembersHash[:]))
}

// encodeMessage returns the message of a C2SP cosignature/v1.
func (c Checkpoint) encodeMessage(unixSeconds int64) []byte {
	return c.appendBody(fmt.Appendf(nil, "cosignature/v1\ntime %d\n", uint64(unixSeconds)))
}

// Signer holds a member's Ed25519 private key.
type Signer interface {
	Sign(message []byte) (signature []byte, err error)
}

// Cosignature is a member's statement that it holds no seal key older than a checkpoint.
type Cosignature struct {
	// Name and KeyID are Member.Name and Member.KeyID.
	Name        string
	KeyID       uint32
	UnixSeconds int64
	Signature   [ed25519.SignatureSize]byte
}

// Cosign returns member's cosignature of c. It fails unless signer holds the
// member's key.
func (c Checkpoint) Cosign(member Member, signer Signer, unixSeconds int64) (Cosignature, error) {
	signature, err := signer.Sign(c.encodeMessage(unixSeconds))
	if err != nil {
		return Cosignature{}, fmt.Errorf("cosign checkpoint of size %d: %w", c.Size, err)
	}
	cosignature := Cosignature{Name: member.Name, KeyID: member.KeyID(), UnixSeconds: unixSeconds}
	copy(cosignature.Signature[:], signature)
	return cosignature, c.VerifyCosignature(member, cosignature)
}

// VerifyCosignature fails with ErrSignature unless member made cosignature for c.
func (c Checkpoint) VerifyCosignature(member Member, cosignature Cosignature) error {
	if cosignature.Name != member.Name || cosignature.KeyID != member.KeyID() ||
		!ed25519.Verify(member.PublicKey[:], c.encodeMessage(cosignature.UnixSeconds), cosignature.Signature[:]) {
		return fmt.Errorf("%w: member %q did not make this cosignature of the checkpoint of size %d",
			ErrSignature, member.Name, c.Size)
	}
	return nil
}

// SignedCheckpoint is a checkpoint with cosignatures. Its text form is a C2SP
// signed note.
type SignedCheckpoint struct {
	Checkpoint
	Cosignatures []Cosignature
}

func (s SignedCheckpoint) String() string {
	text := append(s.appendBody(nil), '\n')
	for _, cosignature := range s.Cosignatures {
		encoded := binary.BigEndian.AppendUint32(make([]byte, 0, cosignatureBytes), cosignature.KeyID)
		encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(cosignature.UnixSeconds)), cosignature.Signature[:]...)
		text = append(text, signaturePrefix+cosignature.Name+" "...)
		text = append(base64.StdEncoding.AppendEncode(text, encoded), '\n')
	}
	return string(text)
}

// MarshalText returns the signed note.
func (s SignedCheckpoint) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText accepts exactly the output of MarshalText. It verifies no signature.
func (s *SignedCheckpoint) UnmarshalText(text []byte) error {
	const minLineCount = bodyLineCount + 2 // The separator, and the end of the text.
	lines := strings.SplitN(string(text), "\n", minLineCount+MaxMemberCount)
	if len(lines) >= minLineCount {
		// A field that fails to decode also fails the comparison below.
		var parsed SignedCheckpoint
		_ = parsed.Cluster.UnmarshalText([]byte(strings.TrimPrefix(lines[0], originPrefix)))
		parsed.Size, _ = strconv.ParseUint(lines[1], 10, 64)
		fillFromBase64(parsed.RootHash[:], lines[2])
		fillFromBase64(parsed.MembersHash[:], strings.TrimPrefix(lines[3], membersPrefix))
		for _, line := range lines[bodyLineCount+1 : len(lines)-1] {
			parsed.Cosignatures = append(parsed.Cosignatures, parseCosignature(line))
		}
		if parsed.String() == string(text) {
			*s = parsed
			return nil
		}
	}
	return fmt.Errorf("%w: %.60q is not a signed checkpoint in canonical form", ErrMalformed, text)
}

func parseCosignature(line string) Cosignature {
	name, encoded, _ := strings.Cut(strings.TrimPrefix(line, signaturePrefix), " ")
	var decoded [cosignatureBytes]byte
	fillFromBase64(decoded[:], encoded)
	return Cosignature{
		Name:        name,
		KeyID:       binary.BigEndian.Uint32(decoded[:]),
		UnixSeconds: int64(binary.BigEndian.Uint64(decoded[4:])),
		Signature:   [ed25519.SignatureSize]byte(decoded[12:]),
	}
}

func fillFromBase64(destination []byte, text string) {
	decoded, _ := base64.StdEncoding.DecodeString(text)
	copy(destination, decoded)
}
