package adminapi

import (
	"github.com/harbornote/shredstore/receipt"
)

// LogEntriesResponse answers GET receipt-log/entries?start=INDEX.
type LogEntriesResponse struct {
	// Size is the number of entries in the log.
	Size uint64 `json:"size"`
	// Entries is the concatenated encodings of some entries from the start index.
	Entries []byte `json:"entries"`
}

// CheckpointsResponse answers GET receipt-log/checkpoints?after=SIZE.
type CheckpointsResponse struct {
	// Checkpoints are the next cosigned checkpoints, in ascending order of size.
	Checkpoints []receipt.SignedCheckpoint `json:"checkpoints"`
	SignerChain []receipt.Link             `json:"signer_chain"`
}

// Publication answers GET receipt-log/publication?old=SIZE.
type Publication struct {
	// LogKey is the C2SP verifier key of the log.
	LogKey string `json:"log_key"`
	// Checkpoint is the newest that a majority has cosigned, with the log's signature, or nil.
	Checkpoint *receipt.SignedCheckpoint `json:"checkpoint,omitempty"`
	// Proof shows that Checkpoint extends the log of the requested size.
	Proof []receipt.Hash `json:"proof,omitempty"`
}

// UserSalt links a user to entries of the receipt log; see receipt.ComputeSubject.
type UserSalt struct {
	User string       `json:"user"`
	Salt receipt.Hash `json:"salt"`
}

// SaltsResponse answers POST receipt-log/salts.
type SaltsResponse struct {
	Salts []UserSalt `json:"salts"`
}
