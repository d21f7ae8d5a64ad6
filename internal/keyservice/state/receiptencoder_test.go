package state

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/harbornote/shredstore/receipt"
)

func TestReceiptEncoderMatchesMarshal(t *testing.T) {
	var encoder ReceiptEncoder
	for index, size := range []uint64{1, 7, 7, 8, 7, 1 << 20, 1 << 20} {
		built := &receipt.Receipt{Version: receipt.FormatVersion, User: "<\"é\u2028}," + string(rune('a'+index)), Salt: receipt.Hash{byte(index)}}
		built.Entry = receipt.NewRemoval(uint64(index), receipt.Entry{Kind: receipt.KindRemoval, RequestedAtMillis: 1000, RemovalEpoch: size})
		built.Checkpoint.Size, built.Checkpoint.Cosignatures = size, []receipt.Cosignature{{Name: "key-1", KeyID: uint32(size)}}
		for hashIndex := range index {
			built.Proof = append(built.Proof, receipt.Hash{byte(hashIndex), 0xab, byte(index)})
		}
		for range size % 3 {
			built.SignerChain = append(built.SignerChain, receipt.Link{Checkpoint: built.Checkpoint})
		}
		expected, err := json.Marshal(built)
		if err != nil {
			t.Fatal(err)
		}
		if encoded, err := encoder.EncodeReceipt(built); err != nil || !bytes.Equal(encoded, expected) {
			t.Errorf("receipt %d: got %s, %v; expected %s", index, encoded, err, expected)
		}
	}
}
