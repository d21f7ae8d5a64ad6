package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/transport"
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

// GetSalts returns for each user ID its salt if it has a tombstone, or nil.
func (c *Client) GetSalts(ctx context.Context, userIDs []string) ([]*receipt.Hash, error) {
	return transport.CallJSON[[]*receipt.Hash](ctx, c.leader, transport.LaneBulk, MethodGetSalts, userIDs)
}

// ReadLog returns at most count receipt log entries from index start.
func (c *Client) ReadLog(ctx context.Context, start, count uint64) (LogPage, error) {
	return transport.CallJSON[LogPage](ctx, c.leader, transport.LaneBulk, MethodReadLog, ReadLogRequest{start, count})
}

// ListCheckpoints returns the next checkpoints that a majority has cosigned and
// whose size exceeds afterSize.
func (c *Client) ListCheckpoints(ctx context.Context, afterSize uint64) (CheckpointPage, error) {
	return transport.CallJSON[CheckpointPage](ctx, c.leader, transport.LaneBulk, MethodListCheckpoints, afterSize)
}
