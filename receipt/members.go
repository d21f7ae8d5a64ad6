package receipt

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"
)

// MaxMemberCount bounds the size of a member set.
const MaxMemberCount = 64

// StoreType is the kind of seal store that a member uses.
type StoreType string

// The seal store types.
const (
	// StoreFile overwrites blocks of a file. Flash may keep the old blocks.
	StoreFile StoreType = "file"
	// StoreTPM uses the non-volatile memory of a TPM 2.0.
	StoreTPM StoreType = "tpm"
	// StoreEmulatedTPM is a TPM emulator behind a socket, which keeps its state in files.
	StoreEmulatedTPM StoreType = "swtpm"
)

// Member is a key node that cosigns checkpoints.
type Member struct {
	// Name has only printable ASCII characters other than space and '+'.
	Name      string    `json:"name"`
	PublicKey PublicKey `json:"public_key"`
	SealStore StoreType `json:"seal_store"`
}

// KeyID returns the C2SP signed note key ID of the member's cosignature key.
func (m Member) KeyID() uint32 {
	return computeKeyID(m.Name, typeCosignatureV1, m.PublicKey)
}

// MemberSet is the key nodes of a cluster at one time. Its order is significant.
type MemberSet []Member

// Majority returns the number of cosignatures that the set requires.
func (s MemberSet) Majority() int { return len(s)/2 + 1 }

// Hash returns the value by which log entries and checkpoints name the set.
func (s MemberSet) Hash() Hash {
	text := []byte("shredstore members v1\n")
	for _, member := range s {
		text = fmt.Appendf(text, "%s %x %s\n", member.Name, member.PublicKey[:], member.SealStore)
	}
	return sha256.Sum256(text)
}

// Validate fails with ErrMalformed unless the members are well formed and have
// distinct names and keys.
func (s MemberSet) Validate() error {
	if len(s) == 0 || len(s) > MaxMemberCount {
		return fmt.Errorf("%w: member set has %d members, expected 1 to %d", ErrMalformed, len(s), MaxMemberCount)
	}
	isForbidden := func(character rune) bool { return character <= ' ' || character > '~' || character == '+' }
	for index, member := range s {
		isSame := func(other Member) bool { return other.Name == member.Name || other.PublicKey == member.PublicKey }
		switch {
		case member.Name == "" || strings.ContainsFunc(member.Name, isForbidden):
			return fmt.Errorf("%w: member name %.80q is not printable ASCII without space and '+'", ErrMalformed, member.Name)
		case !slices.Contains([]StoreType{StoreFile, StoreTPM, StoreEmulatedTPM}, member.SealStore):
			return fmt.Errorf("%w: member %q has the unknown seal store type %.20q", ErrMalformed, member.Name, member.SealStore)
		case slices.ContainsFunc(s[:index], isSame):
			return fmt.Errorf("%w: member %q repeats a name or public key", ErrMalformed, member.Name)
		}
	}
	return nil
}

// Cosigner is a member whose cosignature has been verified.
type Cosigner struct {
	Member
	SignedAt time.Time `json:"signed_at"`
}

// Attestation describes the verified cosignatures of a checkpoint.
type Attestation struct {
	// CompletedAt is the timestamp of the cosignature that made the majority.
	// It has a resolution of one second.
	CompletedAt time.Time `json:"completed_at"`
	// Signers is ordered by timestamp.
	Signers     []Cosigner `json:"signers"`
	MemberCount int        `json:"member_count"`
}

// verifyMajority requires every cosignature with a member's name or key ID to be valid
// and distinct, and ignores those of other signers. With requireTPM, only members with a TPM count toward the majority.
func (s MemberSet) verifyMajority(signed SignedCheckpoint, requireTPM bool) (Attestation, error) {
	attestation := Attestation{MemberCount: len(s)}
	hasSigned := make([]bool, len(s))
	for _, cosignature := range signed.Cosignatures {
		index := slices.IndexFunc(s, func(member Member) bool {
			return member.Name == cosignature.Name || member.KeyID() == cosignature.KeyID
		})
		if index < 0 {
			continue
		}
		if hasSigned[index] {
			return Attestation{}, fmt.Errorf("%w: signer %.80q is repeated", ErrSignature, cosignature.Name)
		}
		if err := signed.VerifyCosignature(s[index], cosignature); err != nil {
			return Attestation{}, err
		}
		hasSigned[index] = true
		attestation.Signers = append(attestation.Signers, Cosigner{s[index], time.Unix(cosignature.UnixSeconds, 0).UTC()})
	}
	slices.SortStableFunc(attestation.Signers, func(left, right Cosigner) int { return left.SignedAt.Compare(right.SignedAt) })
	counted, description := attestation.Signers, "members"
	if requireTPM {
		counted = slices.DeleteFunc(slices.Clone(counted), func(signer Cosigner) bool { return signer.SealStore != StoreTPM })
		description = "members with a TPM seal store"
	}
	if len(counted) < s.Majority() {
		return Attestation{}, fmt.Errorf("%w: %d %s cosigned the checkpoint of size %d, expected %d of %d",
			ErrNoMajority, len(counted), description, signed.Size, s.Majority(), len(s))
	}
	attestation.CompletedAt = counted[s.Majority()-1].SignedAt
	return attestation, nil
}
