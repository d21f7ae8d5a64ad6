// Package witness submits the receipt log's checkpoints to outside witnesses by the
// C2SP tlog-witness protocol. It runs apart from the cluster, so no witness can delay
// a receipt.
package witness

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/receipt"
)

const (
	requestTimeout   = 30 * time.Second
	maxResponseBytes = 64 << 10
	// maxAttemptCount allows for other publishers that advance the same witness.
	maxAttemptCount = 5
)

var (
	// ErrInconsistent means that the log does not extend what a witness has cosigned.
	ErrInconsistent = errors.New("the log was rewritten or forked")
	// ErrEmptyLog means that no receipt has been issued yet.
	ErrEmptyLog = errors.New("the log has no signed checkpoint yet")
)

// Source is the part of *client.Client that Publish uses.
type Source interface {
	GetPublication(ctx context.Context, oldSize uint64) (client.Publication, error)
}

// Remote is a witness at a URL. It is not safe for concurrent use.
type Remote struct {
	receipt.Witness
	// URL is the submission prefix, without /add-checkpoint.
	URL string
	// knownSize is the size of the witness's latest checkpoint, as last reported.
	knownSize uint64
}

// Publish returns the newest checkpoint with the witness's verified cosignature.
func (r *Remote) Publish(ctx context.Context, source Source) (receipt.SignedCheckpoint, error) {
	for range maxAttemptCount {
		publication, err := source.GetPublication(ctx, r.knownSize)
		switch {
		case errors.Is(err, client.ErrConflict):
			return receipt.SignedCheckpoint{}, fmt.Errorf("%w: %w", ErrInconsistent, err)
		case err != nil:
			return receipt.SignedCheckpoint{}, err
		case publication.Checkpoint == nil:
			return receipt.SignedCheckpoint{}, ErrEmptyLog
		}
		status, answer, err := r.submit(ctx, publication)
		if err != nil {
			return receipt.SignedCheckpoint{}, err
		}
		reportedSize, sizeErr := strconv.ParseUint(strings.TrimSpace(answer), 10, 63)
		switch {
		case status == http.StatusOK:
			return r.acceptCosignatures(publication.Checkpoint.String() + answer)
		case status == http.StatusConflict && sizeErr == nil && reportedSize != r.knownSize:
			r.knownSize = reportedSize
		case status == http.StatusConflict || status == http.StatusUnprocessableEntity:
			return receipt.SignedCheckpoint{}, fmt.Errorf("%w: it does not extend the witness's checkpoint of size %d", ErrInconsistent, r.knownSize)
		default:
			return receipt.SignedCheckpoint{}, fmt.Errorf("status %d %.100q; the witness must know the log key %s", status, answer, publication.LogKey)
		}
	}
	return receipt.SignedCheckpoint{}, fmt.Errorf("the witness's checkpoint changed during each of %d attempts", maxAttemptCount)
}

func (r *Remote) submit(ctx context.Context, publication client.Publication) (status int, answer string, err error) {
	body := fmt.Appendf(nil, "old %d\n", r.knownSize)
	for _, hash := range publication.Proof {
		body = append(base64.StdEncoding.AppendEncode(body, hash[:]), '\n')
	}
	body = append(append(body, '\n'), publication.Checkpoint.String()...)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(r.URL, "/")+"/add-checkpoint", bytes.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	return response.StatusCode, string(text), err
}

func (r *Remote) acceptCosignatures(note string) (signed receipt.SignedCheckpoint, err error) {
	if err = signed.UnmarshalText([]byte(note)); err == nil {
		r.knownSize = signed.Size
		_, err = signed.VerifyWitness(r.Witness)
	}
	return signed, err
}
