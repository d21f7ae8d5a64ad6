package s3api

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// maxPayloadBytes bounds a PutObject, a part and a copy.
const maxPayloadBytes = 5 << 30

// payload is the Body of a request.
type payload struct {
	exchange       *exchange
	size           int64
	remainingBytes int64
	// source is nil if the payload is in verifiedBytes.
	source        io.Reader
	verifiedBytes []byte
	// chunks is source if the body is aws-chunked.
	chunks *sigv4.ChunkReader

	digester digester
	// Each expected value is empty if the request does not declare it.
	expectedSHA256, expectedETag string
	expectedChecksum             declaredChecksum
	digest                       model.Digest
	err                          error
}

// declaredChecksum is an x-amz-checksum-* header, or the promise of a trailer.
type declaredChecksum struct {
	algorithm *checksum.Algorithm
	value     string
	isTrailer bool
}

// openPayload returns the request's payload. required, unless nil, is the
// checksum algorithm to use even if the request declares none.
func (x *exchange) openPayload(required *checksum.Algorithm) (*payload, error) {
	p := &x.payload
	*p = payload{exchange: x}
	if err := x.setPayloadSource(p); err != nil {
		return nil, err
	}
	if err := x.startDigest(p, required); err != nil {
		return nil, err
	}
	p.remainingBytes = p.size
	switch {
	case p.source == nil:
		p.digester.hashBytes(p.verifiedBytes)
		return p, p.verify()
	case p.size == 0 && x.body.isPresent:
		return p, p.verify()
	case p.size == 0:
		return p, x.waitForClient(p.verify) // It reads the trailers.
	case !x.body.isPresent:
		return p, x.beginTransfer()
	}
	return p, nil
}

func (x *exchange) startDigest(p *payload, required *checksum.Algorithm) error {
	if err := x.setPayloadExpectations(p); err != nil {
		return err
	}
	algorithm := cmp.Or(p.expectedChecksum.algorithm, required)
	if required != nil && algorithm != required {
		return model.ErrInvalidRequest.WithMessage("The upload uses the checksum %s, not %s.", required.Name, algorithm.Name)
	}
	p.digester = x.hashes.newDigester(p.expectedSHA256 != "", algorithm)
	return nil
}

func (x *exchange) setPayloadSource(p *payload) error {
	p.source, p.size = x.request.Body, x.request.ContentLength
	encoding := x.getHeader("content-encoding")
	switch {
	case sigv4.IsChunked(x.payloadHash):
		size, err := strconv.ParseUint(x.getHeader("x-amz-decoded-content-length"), 10, 63)
		if err != nil {
			return model.ErrMissingLength
		}
		if x.body.isPresent {
			p.source = bytes.NewReader(x.body.bytes)
		}
		p.chunks = sigv4.NewChunkReader(p.source, x.payloadHash, &x.authorization)
		p.source, p.size = p.chunks, int64(size)
	case encoding != "" && slices.ContainsFunc(strings.Split(encoding, ","), isChunkedEncoding):
		// Storing this body would store its chunk framing.
		return model.ErrInvalidRequest.WithMessage("Content-Encoding aws-chunked requires a STREAMING value of x-amz-content-sha256.")
	case x.body.isPresent:
		p.source, p.size, p.verifiedBytes = nil, int64(len(x.body.bytes)), x.body.bytes
	}
	switch declared := x.getHeader("x-amz-decoded-content-length"); {
	case p.size < 0, x.request.LacksFraming && x.operationName != adminOperationName:
		return model.ErrMissingLength
	case p.size > maxPayloadBytes:
		return model.ErrEntityTooLarge
	case declared != "" && declared != strconv.FormatInt(p.size, 10):
		return model.ErrIncompleteBody
	}
	return nil
}

func (x *exchange) setPayloadExpectations(p *payload) (err error) {
	switch {
	case len(x.payloadHash) == 2*sha256.Size:
		p.expectedSHA256 = x.payloadHash
	case p.chunks == nil && x.payloadHash != sigv4.UnsignedPayload:
		return model.ErrInvalidArgument.WithMessage("The x-amz-content-sha256 value %q is neither a SHA-256 hash nor a supported mode.", x.payloadHash)
	}
	if encoded, found := sigv4.FindField(x.request.Headers, "content-md5"); found {
		sum, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(sum) != md5.Size {
			return model.ErrInvalidDigest
		}
		p.expectedETag = hex.EncodeToString(sum)
	}
	p.expectedChecksum, err = x.findDeclaredChecksum()
	return err
}

func (x *exchange) findDeclaredChecksum() (declared declaredChecksum, err error) {
	for _, header := range x.request.Headers {
		found := declaredChecksum{algorithm: checksum.FindByHeader(header.Name), value: header.Value}
		if header.Name == "x-amz-trailer" {
			found = declaredChecksum{algorithm: checksum.FindByHeader(strings.ToLower(header.Value)), isTrailer: true}
		}
		switch {
		case found.algorithm == nil && found.isTrailer:
			return declared, model.ErrNotImplemented.WithMessage("The trailer %q is not supported.", header.Value)
		case found.algorithm == nil:
			continue
		case declared.algorithm != nil:
			return declared, model.ErrInvalidRequest.WithMessage("The request declares more than one checksum.")
		}
		if _, isValid := found.algorithm.DecodeValue(found.value); !isValid && !found.isTrailer {
			return declared, model.ErrInvalidRequest.WithMessage("The value of %s is invalid.", header.Name)
		}
		declared = found
	}
	if name := x.getHeader("x-amz-sdk-checksum-algorithm"); name != "" && declared.algorithm == nil {
		return declared, model.ErrInvalidRequest.WithMessage("x-amz-sdk-checksum-algorithm is %q, but the request has no checksum header or trailer.", name)
	}
	return declared, nil
}

// findRequestedAlgorithm returns x-amz-checksum-algorithm, or nil.
func (x *exchange) findRequestedAlgorithm() (*checksum.Algorithm, error) {
	name := x.getHeader("x-amz-checksum-algorithm")
	algorithm := checksum.FindByName(name)
	if algorithm == nil && name != "" {
		return nil, model.ErrNotImplemented.WithMessage("The checksum algorithm %q is not supported.", name)
	}
	return algorithm, nil
}

func (p *payload) Size() int64           { return p.size }
func (p *payload) Digest() model.Digest  { return p.digest }
func (p *payload) Interrupt()            { p.exchange.request.Control.InterruptRead() }
func (p *payload) Bytes() ([]byte, bool) { return p.verifiedBytes, p.source == nil }

// Read fills buffer unless the payload ends first.
func (p *payload) Read(buffer []byte) (int, error) {
	if p.err != nil || p.remainingBytes == 0 {
		return 0, cmp.Or(p.err, io.EOF)
	}
	offset := p.size - p.remainingBytes
	buffer = buffer[:min(int64(len(buffer)), p.remainingBytes)]
	p.remainingBytes -= int64(len(buffer))
	if p.source == nil {
		return copy(buffer, p.verifiedBytes[offset:]), nil
	}
	p.err = classifyReadError(p.digester.readAndHash(p.source, buffer))
	if p.err == nil && p.remainingBytes == 0 {
		p.err = p.verify()
	}
	if p.err != nil {
		return 0, p.err
	}
	return len(buffer), nil
}

// verify checks everything that the request declares, and its access key, once all is hashed.
func (p *payload) verify() error {
	if err := p.readTrailers(); err != nil {
		return err
	}
	if p.expectedSHA256 != "" && !p.digester.matchesSHA256(p.expectedSHA256) {
		return model.ErrContentHashMismatch
	}
	digest := p.digester.computeDigest()
	if p.expectedETag != "" && p.expectedETag != digest.ETag {
		return model.ErrBadDigest
	}
	if expected := p.expectedChecksum; expected.algorithm != nil {
		if _, value := digest.SplitChecksum(); value != expected.value {
			return model.ErrBadDigest.WithMessage("The %s checksum does not match the payload.", expected.algorithm.Name)
		}
	}
	p.digest = digest
	return p.exchange.recheckAccessKey()
}

// readTrailers consumes the end of an aws-chunked body.
func (p *payload) readTrailers() error {
	var trailers []model.Field
	if p.chunks != nil {
		if _, err := io.ReadFull(p.chunks, make([]byte, 1)); !errors.Is(err, io.EOF) {
			return cmp.Or(classifyReadError(err), error(model.ErrIncompleteBody))
		}
		trailers = p.chunks.Trailers()
	}
	expected := &p.expectedChecksum
	if expected.isTrailer && len(trailers) == 1 && trailers[0].Name == expected.algorithm.Header {
		expected.value = trailers[0].Value
	} else if expected.isTrailer || len(trailers) > 0 {
		return model.ErrMalformedTrailer
	}
	return nil
}
