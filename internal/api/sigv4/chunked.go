package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	chunkLabel           = algorithm + "-PAYLOAD"
	trailerLabel         = algorithm + "-TRAILER"
	trailerSignatureName = "x-amz-trailer-signature"
	maxChunkHeaderBytes  = 4096
	// The trailers must leave room in the reader's buffer, so that it sees their end.
	maxTrailerBytes = maxChunkHeaderBytes - 1
)

// ErrMalformedChunk means that a payload is not valid aws-chunked encoding.
var ErrMalformedChunk = errors.New("the aws-chunked encoding is malformed")

var emptyDigest = sha256.Sum256(nil)

// bufferedReaders holds zeroed readers. Most SDKs send even the smallest body in chunks.
var bufferedReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxChunkHeaderBytes) }}

// IsChunked reports whether payloadHash selects an aws-chunked mode.
func IsChunked(payloadHash string) bool {
	return payloadHash == StreamingSigned || payloadHash == StreamingSignedTrailer || payloadHash == StreamingUnsignedTrailer
}

// ChunkReader decodes an aws-chunked payload in constant memory. It returns a
// chunk's bytes before it has verified that chunk, so the payload is authentic
// only once Read has returned io.EOF. A payload that ends early gives
// io.ErrUnexpectedEOF.
type ChunkReader struct {
	source *bufio.Reader
	mode   string
	// chain holds the signature of the previous chunk, at first of the request.
	chain Authorization

	chunkIndex     int
	remainingBytes int64
	chunkSignature signature
	// chunkHash is nil if chunks are unsigned.
	chunkHash hash.Hash

	trailers []Field
	err      error
}

// NewChunkReader decodes source, the body of a request with the given verified
// authorization. mode is a payload hash for which IsChunked is true.
func NewChunkReader(source io.Reader, mode string, authorization *Authorization) *ChunkReader {
	reader := &ChunkReader{source: bufferedReaders.Get().(*bufio.Reader), mode: mode, chain: *authorization}
	reader.source.Reset(source)
	if mode != StreamingUnsignedTrailer {
		reader.chunkHash = sha256.New()
	}
	return reader
}

// Wipe zeroes the reader's copies of the payload. The reader must not be used afterwards.
func (r *ChunkReader) Wipe() {
	r.source.Reset(nil)
	empty, _ := r.source.Peek(0) // Peeking at no bytes cannot fail.
	clear(empty[:cap(empty)])
	bufferedReaders.Put(r.source)
	r.source = nil
	if r.chunkHash != nil {
		wipe.Hash(r.chunkHash)
	}
}

// Trailers returns the trailing headers, once Read has returned io.EOF.
func (r *ChunkReader) Trailers() []Field { return r.trailers }

func (r *ChunkReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	if r.chunkHash != nil {
		r.chunkHash.Write(buffer[:count])
	}
	r.err = rejectEOF(err)
	return count, r.err
}

// advanceChunk finishes the current chunk and reads the header of the next. It
// returns io.EOF after a valid end of the payload.
func (r *ChunkReader) advanceChunk() error {
	if r.chunkIndex > 0 {
		if line, err := r.readLine(); err != nil {
			return err
		} else if line != "" {
			return fmt.Errorf("%w: chunk %d is longer than its declared size", ErrMalformedChunk, r.chunkIndex)
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	if err := r.readChunkHeader(); err != nil || r.remainingBytes > 0 {
		return err
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailers(); err != nil {
		return err
	}
	return io.EOF
}

func (r *ChunkReader) readChunkHeader() error {
	r.chunkIndex++
	line, err := r.readLine()
	if err != nil {
		return err
	}
	sizeText, signatureText, isSigned := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil || isSigned != (r.chunkHash != nil) {
		return fmt.Errorf("%w: the header of chunk %d is invalid for %s", ErrMalformedChunk, r.chunkIndex, r.mode)
	}
	r.remainingBytes, r.chunkSignature = int64(size), parseSignature(signatureText)
	return nil
}

// readLine returns a line that is valid until the next read.
func (r *ChunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
		return "", rejectEOF(err)
	}
	line, isTerminated := bytes.CutSuffix(line, []byte("\r\n"))
	if !isTerminated {
		return "", fmt.Errorf("%w: a line of chunk %d does not end with CRLF", ErrMalformedChunk, r.chunkIndex)
	}
	return wipe.AliasString(line), nil
}

func (r *ChunkReader) verifyChunk() error {
	if r.chunkHash == nil {
		return nil
	}
	digest := [sha256.Size]byte(r.chunkHash.Sum(nil))
	r.chunkHash.Reset()
	r.chain.signature = r.chain.key.signDigests(chunkLabel, r.chain.timestamp, r.chain.signature, emptyDigest, digest)
	if !r.chain.signature.equals(r.chunkSignature) {
		return fmt.Errorf("chunk %d: %w", r.chunkIndex, ErrSignatureMismatch)
	}
	return nil
}

// readTrailers consumes all that follows the header of the final chunk. Clients
// differ in the line ends and empty lines that they put between trailers.
func (r *ChunkReader) readTrailers() error {
	section, err := r.source.Peek(maxTrailerBytes + 1)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case len(section) > maxTrailerBytes:
		return fmt.Errorf("%w: the trailers exceed %d bytes", ErrMalformedChunk, maxTrailerBytes)
	case !bytes.HasSuffix(section, []byte("\r\n")):
		return io.ErrUnexpectedEOF
	}
	var trailerSignature signature
	for line := range strings.Lines(string(section)) {
		name, value, isField := strings.Cut(strings.TrimSpace(line), ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case name == "" && !isField:
		case !isField || r.mode == StreamingSigned:
			return fmt.Errorf("%w: unexpected data follows the final chunk", ErrMalformedChunk)
		case name == trailerSignatureName:
			trailerSignature = parseSignature(value)
		default:
			r.trailers = append(r.trailers, Field{name, value})
		}
	}
	if r.mode != StreamingSignedTrailer {
		return nil
	}
	var canonical []byte
	for _, trailer := range r.trailers {
		canonical = appendAll(canonical, trailer.Name, ":", trailer.Value, "\n")
	}
	if !r.chain.key.signDigests(trailerLabel, r.chain.timestamp, r.chain.signature, sha256.Sum256(canonical)).equals(trailerSignature) {
		return fmt.Errorf("trailers: %w", ErrSignatureMismatch)
	}
	return nil
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
