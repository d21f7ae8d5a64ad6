package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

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

// ReadLogEntries returns one page of the receipt log from index start.
func (c *Client) ReadLogEntries(ctx context.Context, start uint64) (LogEntriesResponse, error) {
	var response LogEntriesResponse
	query := url.Values{"start": {strconv.FormatUint(start, 10)}}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "receipt-log/entries", Query: query}, &response)
	return response, err
}

// ListCheckpoints returns one page of the checkpoints larger than afterSize. The
// page is empty after the last one.
func (c *Client) ListCheckpoints(ctx context.Context, afterSize uint64) (CheckpointsResponse, error) {
	var response CheckpointsResponse
	query := url.Values{"after": {strconv.FormatUint(afterSize, 10)}}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "receipt-log/checkpoints", Query: query}, &response)
	return response, err
}

// GetPublication returns what a witness that has seen oldSize entries needs. It fails
// with ErrConflict if the signed log is shorter.
func (c *Client) GetPublication(ctx context.Context, oldSize uint64) (Publication, error) {
	var response Publication
	query := url.Values{"old": {strconv.FormatUint(oldSize, 10)}}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "receipt-log/publication", Query: query}, &response)
	return response, err
}

// GetSalts returns the salt of each of at most MaxBatchUsers users whose erasure
// has been requested, and omits the others.
func (c *Client) GetSalts(ctx context.Context, userIDs []string) ([]UserSalt, error) {
	var response SaltsResponse
	err := c.Call(ctx, Request{Method: http.MethodPost, Path: "receipt-log/salts", Body: UsersRequest{Users: userIDs}}, &response)
	return response.Salts, err
}
