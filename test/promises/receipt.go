package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file follows docs/reference/receipts.md, except that it does not enforce the JSON rules.

const receiptDeadline = 24 * time.Hour

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type member struct {
	Name      string   `json:"name"`
	PublicKey hexBytes `json:"public_key"`
	SealStore string   `json:"seal_store"`
}

type trustFile struct {
	Cluster string   `json:"cluster"`
	Members []member `json:"members"`
	// allowsWitnesses accepts the signature lines that a holder may add. A cluster issues none.
	allowsWitnesses bool
}

type receiptDocument struct {
	Version int      `json:"version"`
	User    string   `json:"user"`
	Salt    hexBytes `json:"salt"`
	Entry   struct {
		Index        uint64    `json:"index"`
		Subject      hexBytes  `json:"subject"`
		Existed      bool      `json:"existed"`
		RequestedAt  time.Time `json:"requested_at"`
		RemovalEpoch uint64    `json:"removal_epoch"`
	} `json:"entry"`
	Proof       []hexBytes `json:"proof"`
	Checkpoint  string     `json:"checkpoint"`
	SignerChain []struct {
		Members    []member `json:"members"`
		Checkpoint string   `json:"checkpoint"`
	} `json:"signer_chain"`
}

type checkpoint struct {
	logSize     uint64
	rootHash    string // in Base64
	completedAt time.Time
}

func readTrust(path string) (*trustFile, error) { return readJSON[trustFile](path) }

func hashParts(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}

// verifyReceipt also requires that the user existed, and that the receipt was
// issued within receiptDeadline.
func (t *trustFile) verifyReceipt(encoded []byte, userID string) error {
	var receipt receiptDocument
	if err := json.Unmarshal(encoded, &receipt); err != nil {
		return err
	}
	members, minLogSize := t.Members, uint64(0)
	for index, link := range receipt.SignerChain {
		approval, err := t.verifyCheckpoint(link.Checkpoint, link.Members, members, minLogSize+1)
		if err != nil {
			return fmt.Errorf("link %d of the signer chain: %w", index, err)
		}
		members, minLogSize = link.Members, approval.logSize
	}
	signed, err := t.verifyCheckpoint(receipt.Checkpoint, members, members, minLogSize)
	if err != nil {
		return err
	}
	entry := receipt.Entry
	leafHash := hashParts([]byte{0}, []byte{1, 2}, entry.Subject, binary.BigEndian.AppendUint64(nil, uint64(entry.RequestedAt.UnixMilli())),
		binary.BigEndian.AppendUint64(nil, entry.RemovalEpoch), []byte{1})
	switch {
	case receipt.Version != 1 || !entry.Existed:
		return fmt.Errorf("version is %d and existed is %t, expected 1 and true", receipt.Version, entry.Existed)
	case receipt.User != userID || !bytes.Equal(hashParts(receipt.Salt, []byte(userID)), entry.Subject):
		return fmt.Errorf("user %q with subject %x is not %q", receipt.User, entry.Subject, userID)
	case base64.StdEncoding.EncodeToString(computeRootHash(leafHash, entry.Index, signed.logSize, receipt.Proof)) != signed.rootHash:
		return fmt.Errorf("the proof does not lead from entry %d to the root hash", entry.Index)
	case signed.completedAt.Sub(entry.RequestedAt) > receiptDeadline:
		return fmt.Errorf("requested at %s, but completed at %s", entry.RequestedAt, signed.completedAt)
	}
	return nil
}

// computeRootHash follows RFC 9162, section 2.1.3.2. It returns nil if index or
// the length of proof does not fit logSize.
func computeRootHash(hash []byte, index, logSize uint64, proof []hexBytes) []byte {
	if index >= logSize {
		return nil
	}
	for lastIndex := logSize - 1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		switch {
		case index%2 == 0 && index == lastIndex: // the node has no sibling
		case len(proof) == 0:
			return nil
		case index%2 == 0:
			hash, proof = hashParts([]byte{1}, hash, proof[0]), proof[1:]
		default:
			hash, proof = hashParts([]byte{1}, proof[0], hash), proof[1:]
		}
	}
	if len(proof) > 0 {
		return nil
	}
	return hash
}

// verifyCheckpoint requires that note names members, and that a majority of
// signers cosigned it.
func (t *trustFile) verifyCheckpoint(note string, members, signers []member, minLogSize uint64) (checkpoint, error) {
	memberText := []byte("shredstore members v1\n")
	for _, m := range members {
		memberText = fmt.Appendf(memberText, "%s %x %s\n", m.Name, m.PublicKey, m.SealStore)
	}
	body, signatureLines, _ := strings.Cut(note, "\n\n")
	lines := strings.Split(body, "\n")
	if len(lines) != 4 || lines[0] != "shredstore/"+t.Cluster || lines[2] == "" ||
		lines[3] != "members "+base64.StdEncoding.EncodeToString(hashParts(memberText)) {
		return checkpoint{}, fmt.Errorf("checkpoint %q names another cluster or member set", body)
	}
	logSize, err := strconv.ParseUint(lines[1], 10, 64)
	if err != nil || logSize < minLogSize {
		return checkpoint{}, fmt.Errorf("log size is %q, expected at least %d", lines[1], minLogSize)
	}
	var times []int64
	remainingSigners := slices.Clone(signers)
	for line := range strings.Lines(signatureLines) {
		isAuthor := func(m member) bool { return strings.HasPrefix(line, "— "+m.Name+" ") }
		if t.allowsWitnesses && !slices.ContainsFunc(signers, isAuthor) {
			continue
		}
		index := slices.IndexFunc(remainingSigners, isAuthor)
		if index < 0 {
			return checkpoint{}, fmt.Errorf("cosignature %q is repeated or from outside the member set", line)
		}
		signedAt, err := remainingSigners[index].verifyCosignature(body, line[strings.LastIndex(line, " ")+1:])
		if err != nil {
			return checkpoint{}, fmt.Errorf("cosignature %q: %w", line, err)
		}
		times, remainingSigners = append(times, signedAt), slices.Delete(remainingSigners, index, index+1)
	}
	if len(times) <= len(signers)/2 {
		return checkpoint{}, fmt.Errorf("only %d of %d members cosigned", len(times), len(signers))
	}
	slices.Sort(times)
	return checkpoint{logSize: logSize, rootHash: lines[2], completedAt: time.Unix(times[len(signers)/2], 0)}, nil
}

func (m member) verifyCosignature(body, encoded string) (unixSeconds int64, err error) {
	const keyIDBytes, signatureOffset = 4, 12
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	keyID := hashParts([]byte(m.Name+"\n\x04"), m.PublicKey)[:keyIDBytes]
	if err != nil || len(decoded) < signatureOffset || !bytes.HasPrefix(decoded, keyID) || len(m.PublicKey) != ed25519.PublicKeySize {
		return 0, errors.New("malformed, or made with another key")
	}
	unixSeconds = int64(binary.BigEndian.Uint64(decoded[keyIDBytes:]))
	message := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s\n", unixSeconds, body)
	if !ed25519.Verify(ed25519.PublicKey(m.PublicKey), message, decoded[signatureOffset:]) {
		return 0, errors.New("invalid signature")
	}
	return unixSeconds, nil
}
