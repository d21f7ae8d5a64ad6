package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// The signature types of C2SP signed notes.
const (
	typeEd25519       = 0x01
	typeCosignatureV1 = 0x04
)

func computeKeyID(name string, signatureType byte, publicKey PublicKey) uint32 {
	sum := sha256.Sum256(append(append([]byte(name), '\n', signatureType), publicKey[:]...))
	return binary.BigEndian.Uint32(sum[:])
}

func formatVerifierKey(name string, signatureType byte, publicKey PublicKey) string {
	return fmt.Sprintf("%s+%08x+%s", name, computeKeyID(name, signatureType, publicKey),
		base64.StdEncoding.EncodeToString(append([]byte{signatureType}, publicKey[:]...)))
}

// Origin returns the first line of the cluster's checkpoints.
func (c ClusterID) Origin() string { return originPrefix + c.String() }

// FormatLogKey returns the C2SP verifier key by which a witness knows a cluster's log.
func FormatLogKey(cluster ClusterID, publicKey PublicKey) string {
	return formatVerifierKey(cluster.Origin(), typeEd25519, publicKey)
}

// AddLogSignature adds the ordinary note signature that witnesses require. It only
// admits a checkpoint to a witness, and attests no erasure.
func (s *SignedCheckpoint) AddLogSignature(privateKey ed25519.PrivateKey) {
	keyID := computeKeyID(s.Cluster.Origin(), typeEd25519, PublicKey(privateKey[ed25519.SeedSize:]))
	signature := append(binary.BigEndian.AppendUint32(nil, keyID), ed25519.Sign(privateKey, s.appendBody(nil))...)
	s.OtherSignatures = append(s.OtherSignatures, NoteSignature{Name: s.Cluster.Origin(), Bytes: signature})
}

// Witness is an outside party that cosigns a checkpoint only if it extends every
// earlier one that it has cosigned.
type Witness struct {
	Name      string
	PublicKey PublicKey
}

// ParseWitness reads a C2SP verifier key of the type cosignature/v1.
func ParseWitness(verifierKey string) (Witness, error) {
	var witness Witness
	if fields := strings.SplitN(verifierKey, "+", 3); len(fields) == 3 {
		var decoded [1 + ed25519.PublicKeySize]byte
		fillFromBase64(decoded[:], fields[2])
		witness = Witness{Name: fields[0], PublicKey: PublicKey(decoded[1:])}
	}
	if formatVerifierKey(witness.Name, typeCosignatureV1, witness.PublicKey) != verifierKey {
		return Witness{}, fmt.Errorf("%w: %.100q is not a witness key of the form NAME+KEY_ID+KEY", ErrMalformed, verifierKey)
	}
	return witness, nil
}

// VerifyWitness returns when witness cosigned s, or fails with ErrSignature.
func (s SignedCheckpoint) VerifyWitness(witness Witness) (time.Time, error) {
	signer := Member{Name: witness.Name, PublicKey: witness.PublicKey}
	for _, cosignature := range s.Cosignatures {
		if s.VerifyCosignature(signer, cosignature) == nil {
			return time.Unix(cosignature.UnixSeconds, 0).UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%w: witness %q did not cosign the checkpoint of size %d", ErrSignature, witness.Name, s.Size)
}
