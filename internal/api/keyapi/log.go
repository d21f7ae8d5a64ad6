package keyapi

import (
	"github.com/harbornote/shredstore/receipt"
)

const (
	// MaxLogPageCount bounds the entries of a LogPage.
	MaxLogPageCount = 1 << 16
	// MaxCheckpointPageCount bounds the checkpoints of a CheckpointPage.
	MaxCheckpointPageCount = 4096
)

// ReadLogRequest is the payload of MethodReadLog.
type ReadLogRequest struct {
	Start uint64 `json:"start"`
	Count uint64 `json:"count"`
}

// LogPage is a part of the receipt log.
type LogPage struct {
	// Entries is the concatenation of encoded entries, receipt.EntryBytes each.
	Entries []byte `json:"entries"`
	LogSize uint64 `json:"log_size"`
}

// CheckpointPage lists checkpoints as receipts carry them, in ascending order.
type CheckpointPage struct {
	// Checkpoints is empty after the last one.
	Checkpoints []receipt.SignedCheckpoint `json:"checkpoints"`
	// SignerChain is the whole chain, which covers every one of Checkpoints.
	SignerChain []receipt.Link `json:"signer_chain"`
}

// Publication is what a witness needs to cosign the log.
type Publication struct {
	// LogKey is the C2SP verifier key of the log.
	LogKey string `json:"log_key"`
	// Checkpoint is the newest that a majority has cosigned, with the log's signature, or nil.
	Checkpoint *receipt.SignedCheckpoint `json:"checkpoint,omitempty"`
	// Proof shows that Checkpoint extends the log of the requested size.
	Proof []receipt.Hash `json:"proof,omitempty"`
}
