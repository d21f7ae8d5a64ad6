package receipt

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

const (
	originPrefix    = "shredstore/"
	membersPrefix   = "members "
	signaturePrefix = "— "
	// maxSignatureCount leaves room for witnesses beside the largest member set.
	maxSignatureCount = 2 * MaxMemberCount
	keyIDBytes        = 4
	bodyLineCount     = 4
	cosignatureBytes  = keyIDBytes + 8 + ed25519.SignatureSize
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
	// Cosignatures may include those of witnesses and other unknown signers.
	Cosignatures []Cosignature
	// OtherSignatures are the lines that do not have the form of a cosignature.
	OtherSignatures []NoteSignature
}

// NoteSignature is a signature line of any type.
type NoteSignature struct {
	Name string
	// Bytes are the key ID and the signature.
	Bytes []byte
}

func (n NoteSignature) appendLine(text []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(text, signaturePrefix+n.Name+" "...), n.Bytes), '\n')
}

func (s SignedCheckpoint) String() string {
	text := append(s.appendBody(nil), '\n')
	for _, cosignature := range s.Cosignatures {
		encoded := binary.BigEndian.AppendUint32(make([]byte, 0, cosignatureBytes), cosignature.KeyID)
		encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(cosignature.UnixSeconds)), cosignature.Signature[:]...)
		text = NoteSignature{cosignature.Name, encoded}.appendLine(text)
	}
	for _, signature := range s.OtherSignatures {
		text = signature.appendLine(text)
	}
	return string(text)
}

// MarshalText returns the signed note.
func (s SignedCheckpoint) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText accepts the output of MarshalText, with its signature lines in any
// order, also if a code page has converted their dashes. It verifies no signature.
func (s *SignedCheckpoint) UnmarshalText(text []byte) error {
	const minLineCount = bodyLineCount + 2 // The separator, and the end of the text.
	note := restoreDashes(string(text))
	lines := strings.SplitN(note, "\n", minLineCount+maxSignatureCount)
	if len(lines) >= minLineCount {
		// A field that fails to decode also fails the comparison below.
		var parsed SignedCheckpoint
		_ = parsed.Cluster.UnmarshalText([]byte(strings.TrimPrefix(lines[0], originPrefix)))
		parsed.Size, _ = strconv.ParseUint(lines[1], 10, 64)
		fillFromBase64(parsed.RootHash[:], lines[2])
		fillFromBase64(parsed.MembersHash[:], strings.TrimPrefix(lines[3], membersPrefix))
		canonical := append(parsed.appendBody(nil), '\n')
		for _, line := range lines[bodyLineCount+1 : len(lines)-1] {
			if signature, isValid := parseSignature(line); isValid {
				canonical = signature.appendLine(canonical)
				parsed.addSignature(signature)
			}
		}
		if string(canonical) == note {
			*s = parsed
			return nil
		}
	}
	if len(lines) > minLineCount && !strings.Contains(note, signaturePrefix) {
		return fmt.Errorf("%w: no signature line of the checkpoint starts with a dash (U+2014), as after several conversions "+
			"between code pages; save the file again with `shredstore receipt get`", ErrMalformed)
	}
	return fmt.Errorf("%w: %.60q is not a signed checkpoint in canonical form", ErrMalformed, text)
}

func parseSignature(line string) (_ NoteSignature, isValid bool) {
	name, encoded, _ := strings.Cut(strings.TrimPrefix(line, signaturePrefix), " ")
	decoded, _ := base64.StdEncoding.DecodeString(encoded) // The caller compares the encodings.
	isForbidden := func(character rune) bool {
		return unicode.IsSpace(character) || unicode.IsControl(character) || character == '+'
	}
	return NoteSignature{name, decoded}, name != "" && !strings.ContainsFunc(name, isForbidden) && len(decoded) > keyIDBytes
}

func (s *SignedCheckpoint) addSignature(signature NoteSignature) {
	if len(signature.Bytes) != cosignatureBytes {
		s.OtherSignatures = append(s.OtherSignatures, signature)
		return
	}
	s.Cosignatures = append(s.Cosignatures, Cosignature{
		Name:        signature.Name,
		KeyID:       binary.BigEndian.Uint32(signature.Bytes),
		UnixSeconds: int64(binary.BigEndian.Uint64(signature.Bytes[keyIDBytes:])),
		Signature:   [ed25519.SignatureSize]byte(signature.Bytes[keyIDBytes+8:]),
	})
}

func fillFromBase64(destination []byte, text string) {
	decoded, _ := base64.StdEncoding.DecodeString(text)
	copy(destination, decoded)
}
