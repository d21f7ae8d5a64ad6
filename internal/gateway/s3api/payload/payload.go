// Package payload reads the body of a request. It removes the aws-chunked or form framing, computes the ETag and
// the checksum, and withholds the last byte until the body matches everything that the request declares. Its
// callers decide when a request may wait for its client, and how much memory it may use.
package payload

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// MaxPayloadBytes bounds a PutObject, a part and a copy.
const MaxPayloadBytes = 5 << 30

// Reader is the Body of a request.
type Reader struct {
	request        *auth.SignedRequest
	size           int64
	remainingBytes int64
	// source is nil if the payload is in verifiedBytes.
	source        io.Reader
	verifiedBytes []byte
	// chunks is source if the body is aws-chunked.
	chunks *sigv4.ChunkReader

	digester Digester
	// Each expected value is empty if the request does not declare it.
	expectedSHA256, expectedETag string
	expectedChecksum             DeclaredChecksum
	digest                       model.Digest
	err                          error
}

// DeclaredChecksum is an x-amz-checksum-* header, or the promise of a trailer.
type DeclaredChecksum struct {
	Algorithm *checksum.Algorithm
	Value     string
	isTrailer bool
}

// Open makes p the payload of request, and does not read from the client. If body is present, it verifies
// a payload that is empty or has no chunk framing. The caller must call Verify for any other empty payload.
// required, unless nil, is the checksum to compute even if the request declares none.
func (p *Reader) Open(request *auth.SignedRequest, body *Buffer, hashes *HashCache, required *checksum.Algorithm, allowsMissingLength bool) error {
	*p = Reader{request: request}
	if err := p.selectSource(body, allowsMissingLength); err != nil {
		return err
	}
	if err := p.startDigest(hashes, required); err != nil {
		return err
	}
	p.remainingBytes = p.size
	switch {
	case p.source == nil:
		p.digester.hashBytes(p.verifiedBytes)
		return p.Verify()
	case p.size == 0 && body.IsPresent:
		return p.Verify()
	}
	return nil
}

// WipeBuffers zeroes the plaintext that the decoder of aws-chunked has buffered.
func (p *Reader) WipeBuffers() {
	if p.chunks != nil {
		p.chunks.Wipe()
	}
}

func (p *Reader) startDigest(hashes *HashCache, required *checksum.Algorithm) error {
	if err := p.parseExpectedHashes(); err != nil {
		return err
	}
	algorithm := cmp.Or(p.expectedChecksum.Algorithm, required)
	if required != nil && algorithm != required {
		return model.ErrInvalidRequest.WithMessage("The upload uses the checksum %s, not %s.", required.Name, algorithm.Name)
	}
	p.digester = hashes.NewDigester(p.expectedSHA256 != "", algorithm)
	return nil
}

func (p *Reader) selectSource(body *Buffer, allowsMissingLength bool) error {
	r := p.request
	p.source, p.size = r.HTTP.Body, r.HTTP.ContentLength
	encoding := r.GetHeader("content-encoding")
	switch {
	case sigv4.IsChunked(r.PayloadHash):
		size, err := strconv.ParseUint(r.GetHeader("x-amz-decoded-content-length"), 10, 63)
		if err != nil {
			return model.ErrMissingLength
		}
		if body.IsPresent {
			p.source = bytes.NewReader(body.Bytes)
		}
		p.chunks = sigv4.NewChunkReader(p.source, r.PayloadHash, &r.Authorization)
		p.source, p.size = p.chunks, int64(size)
	case encoding != "" && slices.ContainsFunc(strings.Split(encoding, ","), IsChunkedEncoding):
		// Storing this body would store its chunk framing.
		return model.ErrInvalidRequest.WithMessage("Content-Encoding aws-chunked requires a STREAMING value of x-amz-content-sha256.")
	case body.IsPresent:
		p.source, p.size, p.verifiedBytes = nil, int64(len(body.Bytes)), body.Bytes
	}
	switch declared := r.GetHeader("x-amz-decoded-content-length"); {
	case p.size < 0, r.HTTP.LacksFraming && !allowsMissingLength:
		return model.ErrMissingLength
	case p.size > MaxPayloadBytes:
		return model.ErrEntityTooLarge
	case declared != "" && declared != strconv.FormatInt(p.size, 10):
		return model.ErrIncompleteBody
	}
	return nil
}

func (p *Reader) parseExpectedHashes() (err error) {
	r := p.request
	switch {
	case len(r.PayloadHash) == 2*sha256.Size:
		p.expectedSHA256 = r.PayloadHash
	case p.chunks == nil && r.PayloadHash != sigv4.UnsignedPayload:
		return model.ErrInvalidArgument.WithMessage("The x-amz-content-sha256 value %q is neither a SHA-256 hash nor a supported mode.", r.PayloadHash)
	}
	if encoded, found := sigv4.FindField(r.HTTP.Headers, "content-md5"); found {
		sum, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(sum) != md5.Size {
			return model.ErrInvalidDigest
		}
		p.expectedETag = hex.EncodeToString(sum)
	}
	p.expectedChecksum, err = findDeclaredChecksum(&r.Request)
	return err
}

func findDeclaredChecksum(r *incoming.Request) (declared DeclaredChecksum, err error) {
	for _, header := range r.HTTP.Headers {
		found := DeclaredChecksum{Algorithm: checksum.FindByHeader(header.Name), Value: header.Value}
		if header.Name == "x-amz-trailer" {
			found = DeclaredChecksum{Algorithm: checksum.FindByHeader(strings.ToLower(header.Value)), isTrailer: true}
		}
		switch {
		case found.Algorithm == nil && found.isTrailer:
			return declared, model.ErrNotImplemented.WithMessage("The trailer %q is not supported.", header.Value)
		case found.Algorithm == nil:
			continue
		case declared.Algorithm != nil:
			return declared, model.ErrInvalidRequest.WithMessage("The request declares more than one checksum.")
		}
		if _, isValid := found.Algorithm.DecodeValue(found.Value); !isValid && !found.isTrailer {
			return declared, model.ErrInvalidRequest.WithMessage("The value of %s is invalid.", header.Name)
		}
		declared = found
	}
	if name := r.GetHeader("x-amz-sdk-checksum-algorithm"); name != "" && declared.Algorithm == nil {
		return declared, model.ErrInvalidRequest.WithMessage("x-amz-sdk-checksum-algorithm is %q, but the request has no checksum header or trailer.", name)
	}
	return declared, nil
}

// Size implements model.Body.
func (p *Reader) Size() int64 { return p.size }

// Digest implements model.Body.
func (p *Reader) Digest() model.Digest { return p.digest }

// Interrupt implements model.Body.
func (p *Reader) Interrupt() { p.request.HTTP.Control.InterruptRead() }

// Bytes implements model.Body.
func (p *Reader) Bytes() ([]byte, bool) { return p.verifiedBytes, p.source == nil }

// Read fills buffer unless the payload ends first.
func (p *Reader) Read(buffer []byte) (int, error) {
	if p.err != nil || p.remainingBytes == 0 {
		return 0, cmp.Or(p.err, io.EOF)
	}
	offset := p.size - p.remainingBytes
	buffer = buffer[:min(int64(len(buffer)), p.remainingBytes)]
	p.remainingBytes -= int64(len(buffer))
	if p.source == nil {
		return copy(buffer, p.verifiedBytes[offset:]), nil
	}
	p.err = ClassifyReadError(p.digester.ReadAndHash(p.source, buffer))
	if p.err == nil && p.remainingBytes == 0 {
		p.err = p.Verify()
	}
	if p.err != nil {
		return 0, p.err
	}
	return len(buffer), nil
}

// Verify checks everything that the request declares, and its access key, once all is hashed.
func (p *Reader) Verify() error {
	if err := p.readTrailers(); err != nil {
		return err
	}
	if p.expectedSHA256 != "" && !p.digester.matchesSHA256(p.expectedSHA256) {
		return model.ErrContentHashMismatch
	}
	digest := p.digester.ComputeDigest()
	if p.expectedETag != "" && p.expectedETag != digest.ETag {
		return model.ErrBadDigest
	}
	if expected := p.expectedChecksum; expected.Algorithm != nil {
		if _, value := digest.SplitChecksum(); value != expected.Value {
			return model.ErrBadDigest.WithMessage("The %s checksum does not match the payload.", expected.Algorithm.Name)
		}
	}
	p.digest = digest
	return p.request.RecheckAccessKey()
}

// readTrailers consumes the end of an aws-chunked body.
func (p *Reader) readTrailers() error {
	var trailers []model.Field
	if p.chunks != nil {
		if _, err := io.ReadFull(p.chunks, make([]byte, 1)); !errors.Is(err, io.EOF) {
			return cmp.Or(ClassifyReadError(err), error(model.ErrIncompleteBody))
		}
		trailers = p.chunks.Trailers()
	}
	expected := &p.expectedChecksum
	if expected.isTrailer && len(trailers) == 1 && trailers[0].Name == expected.Algorithm.Header {
		expected.Value = trailers[0].Value
	} else if expected.isTrailer || len(trailers) > 0 {
		return model.ErrMalformedTrailer
	}
	return nil
}

// IsChunkedEncoding reports whether encoding, one element of a Content-Encoding header, is aws-chunked.
func IsChunkedEncoding(encoding string) bool {
	return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
}

// ClassifyReadError attributes a failed read of the body to the client, unless the server has interrupted it.
func ClassifyReadError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, sigv4.ErrSignatureMismatch), errors.Is(err, sigv4.ErrMalformedChunk):
		return model.ClassifyError(err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return model.ErrRequestTimeout
	case errors.Is(err, httpserver.ErrReadInterrupted):
		return model.ErrSlowDown
	}
	return model.ErrIncompleteBody
}
