package reconcile

import (
	"bytes"
	"encoding/json"

	"github.com/harbornote/shredstore/receipt"
)

// ParseCheckpoint returns the checkpoint in a saved checkpoint file or receipt.
// Each of the witnesses with witnessKeys must have cosigned it.
func ParseCheckpoint(data []byte, witnessKeys ...string) (receipt.Checkpoint, error) {
	signed, err := parseSignedCheckpoint(data, len(witnessKeys) > 0)
	for _, key := range witnessKeys {
		var witness receipt.Witness
		if err == nil {
			witness, err = receipt.ParseWitness(key)
		}
		if err == nil {
			_, err = signed.VerifyWitness(witness)
		}
	}
	return signed.Checkpoint, err
}

func parseSignedCheckpoint(data []byte, needsSignatures bool) (signed receipt.SignedCheckpoint, err error) {
	if data, err = receipt.DecodeText(data); err != nil {
		return signed, err
	}
	if json.Valid(data) {
		parsed, err := receipt.Parse(data)
		if err != nil {
			return signed, err
		}
		return parsed.Checkpoint, nil
	}
	text := append(bytes.TrimSpace(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n"))), '\n')
	if !needsSignatures { // The auditor already trusts the file.
		body, _, _ := bytes.Cut(text, []byte("\n\n"))
		text = append(bytes.TrimSpace(body), "\n\n"...)
	}
	err = signed.UnmarshalText(text)
	return signed, err
}
