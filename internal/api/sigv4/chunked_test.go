package sigv4

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

var chunkModes = []string{StreamingSigned, StreamingSignedTrailer, StreamingUnsignedTrailer}

func makeSeed(seedSignature string) *Authorization {
	return &Authorization{key: newSigningKey(exampleSecret, exampleScope), timestamp: exampleTimestamp, signature: parseSignature(seedSignature)}
}

func decodeChunks(encoded, mode, seedSignature string) (string, []Field, error) {
	reader := NewChunkReader(iotest.DataErrReader(iotest.HalfReader(strings.NewReader(encoded))), mode, makeSeed(seedSignature))
	decoded, err := io.ReadAll(reader)
	return string(decoded), reader.Trailers(), err
}

// The signatures are those of the chunked upload examples in the Amazon S3 API
// reference.
func TestChunkReaderDecodesPublishedExamples(t *testing.T) {
	formatChunks := func(first, second, final string) string {
		return fmt.Sprintf("10000;chunk-signature=%s\r\n%s\r\n400;chunk-signature=%s\r\n%s\r\n0;chunk-signature=%s\r\n",
			first, strings.Repeat("a", 65536), second, strings.Repeat("a", 1024), final)
	}
	for _, test := range []struct {
		mode, seed, encoded string
		trailers            []Field
	}{
		{StreamingSigned, "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", formatChunks(
			"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
			"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
			"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") + "\r\n", nil},
		{StreamingSignedTrailer, "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e", formatChunks(
			"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
			"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
			"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992") +
			"x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
			[]Field{{"x-amz-checksum-crc32c", "sOO8/Q=="}}},
	} {
		decoded, trailers, err := decodeChunks(test.encoded, test.mode, test.seed)
		if err != nil || decoded != strings.Repeat("a", 66560) || !slices.Equal(trailers, test.trailers) {
			t.Errorf("%s: decoded %d bytes with trailers %v, error %v", test.mode, len(decoded), trailers, err)
		}
	}
}

func encodeChunks(payload string, chunkBytes int, mode string) string {
	chain := makeSeed(exampleSignature)
	var encoded strings.Builder
	for _, chunk := range append(slices.Collect(slices.Chunk([]byte(payload), chunkBytes)), nil) {
		fmt.Fprintf(&encoded, "%x", len(chunk))
		if mode != StreamingUnsignedTrailer {
			chain.signature = chain.key.signDigests(chunkLabel, chain.timestamp, chain.signature, emptyDigest, sha256.Sum256(chunk))
			fmt.Fprintf(&encoded, ";chunk-signature=%x", chain.signature)
		}
		if encoded.WriteString("\r\n"); chunk != nil {
			fmt.Fprintf(&encoded, "%s\r\n", chunk)
		}
	}
	if mode != StreamingSigned {
		encoded.WriteString("name:value\r\n")
	}
	if mode == StreamingSignedTrailer {
		digest := sha256.Sum256([]byte("name:value\n"))
		fmt.Fprintf(&encoded, "%s:%x\r\n", trailerSignatureName, chain.key.signDigests(trailerLabel, chain.timestamp, chain.signature, digest))
	}
	return encoded.String() + "\r\n"
}

const samplePayload = "0\r\n\r\n5;chunk-signature=\r\nhello"

func TestChunkReaderDetectsEveryTruncation(t *testing.T) {
	for _, mode := range chunkModes {
		encoded := encodeChunks(samplePayload, 16, mode)
		for length := range len(encoded) - len("\r\n") {
			if _, _, err := decodeChunks(encoded[:length], mode, exampleSignature); err == nil {
				t.Errorf("%s: accepted %d of %d bytes", mode, length, len(encoded))
			}
		}
	}
}

func TestChunkReaderRejectsMalformedFraming(t *testing.T) {
	for _, encoded := range []string{
		"-1\r\n",
		"ffffffffffffffff\r\n",
		"1\nx\n0\n\n",
		"1\r\nxy\r\n0\r\n\r\n",
		"1;chunk-signature=00\r\nx\r\n0\r\n\r\n",
		strings.Repeat("0", maxChunkHeaderBytes) + "\r\n\r\n",
		"0\r\n" + strings.Repeat("a:b\r\n", maxTrailerBytes),
		"0\r\n\r\n1\r\nx\r\n",
	} {
		if _, _, err := decodeChunks(encoded, StreamingUnsignedTrailer, ""); !errors.Is(err, ErrMalformedChunk) {
			t.Errorf("%.40q: error = %v, expected %v", encoded, err, ErrMalformedChunk)
		}
	}
}

func FuzzChunkRoundTrip(f *testing.F) {
	f.Add(samplePayload, uint8(3))
	f.Add("", uint8(0))
	f.Fuzz(func(t *testing.T, payload string, chunkBytes uint8) {
		for _, mode := range chunkModes {
			decoded, _, err := decodeChunks(encodeChunks(payload, int(chunkBytes)+1, mode), mode, exampleSignature)
			if err != nil || decoded != payload {
				t.Errorf("%s: decoded %q, %v, expected %q", mode, decoded, err, payload)
			}
		}
	})
}

// FuzzChunkReader checks that no input makes the reader panic, or accept other
// content than was signed.
func FuzzChunkReader(f *testing.F) {
	for _, mode := range chunkModes {
		encoded := encodeChunks(samplePayload, 16, mode)
		f.Add(encoded)
		f.Add(strings.Replace(encoded, "hello", "jello", 1))
		f.Add(strings.Replace(encoded, "value", "other", 1))
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		for _, mode := range chunkModes {
			decoded, trailers, err := decodeChunks(encoded, mode, exampleSignature)
			if err != nil || mode == StreamingUnsignedTrailer {
				continue
			}
			if decoded != samplePayload || mode == StreamingSignedTrailer && !slices.Equal(trailers, []Field{{"name", "value"}}) {
				t.Errorf("%s: accepted %q with trailers %v", mode, decoded, trailers)
			}
		}
	})
}
