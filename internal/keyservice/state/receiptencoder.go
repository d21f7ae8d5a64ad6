package state

import (
	"encoding/hex"
	"encoding/json"

	"github.com/harbornote/shredstore/receipt"
)

// ReceiptEncoder produces the output of json.Marshal for the receipts of one
// ReceiptBuilder. It encodes a checkpoint and its signer chain, which are most of a
// receipt, once for consecutive receipts. It is not safe for concurrent use.
type ReceiptEncoder struct {
	buffer []byte
	// sharedFields is a JSON object with the fields that follow the proof in each receipt
	// whose checkpoint has checkpointSize.
	sharedFields   []byte
	checkpointSize uint64
}

// EncodeReceipt returns the JSON of built, which is valid until the next call.
func (e *ReceiptEncoder) EncodeReceipt(built *receipt.Receipt) (_ []byte, err error) {
	if e.sharedFields == nil || e.checkpointSize != built.Checkpoint.Size {
		e.checkpointSize = built.Checkpoint.Size
		if e.sharedFields, err = json.Marshal(struct {
			Checkpoint  receipt.SignedCheckpoint `json:"checkpoint"`
			SignerChain []receipt.Link           `json:"signer_chain,omitempty"`
		}{built.Checkpoint, built.SignerChain}); err != nil {
			return nil, err
		}
	}
	// The nil fields hide those of the same names in built.
	leadingFields, err := json.Marshal(struct {
		*receipt.Receipt
		Proof       *struct{} `json:"proof,omitempty"`
		Checkpoint  *struct{} `json:"checkpoint,omitempty"`
		SignerChain *struct{} `json:"signer_chain,omitempty"`
	}{Receipt: built})
	if err != nil {
		return nil, err
	}
	e.buffer = appendProofField(append(e.buffer[:0], leadingFields[:len(leadingFields)-1]...), built.Proof)
	e.buffer = append(append(e.buffer, ','), e.sharedFields[1:]...)
	return e.buffer, nil
}

func appendProofField(buffer []byte, proof []receipt.Hash) []byte {
	if len(proof) == 0 {
		return buffer
	}
	separator := `,"proof":["`
	for index := range proof {
		buffer, separator = hex.AppendEncode(append(buffer, separator...), proof[index][:]), `","`
	}
	return append(buffer, `"]`...)
}
