package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Signer signs requests with one credential. It is safe for concurrent use.
type Signer struct {
	accessKeyID, secret, region, service string
	latest                               atomic.Pointer[signingTime]
}

// signingTime caches what all signatures of one second share.
type signingTime struct {
	unixSeconds int64
	timestamp   string
	key         *signingKey
}

// NewSigner returns a Signer for ServiceS3 in region.
func NewSigner(accessKeyID, secret, region string) *Signer {
	return NewServiceSigner(accessKeyID, secret, region, ServiceS3)
}

// NewServiceSigner returns a Signer for service in region.
func NewServiceSigner(accessKeyID, secret, region, service string) *Signer {
	return &Signer{accessKeyID: accessKeyID, secret: secret, region: region, service: service}
}

// HashPayload returns the hexadecimal SHA-256 of payload.
func HashPayload(payload []byte) string {
	digest := sha256.Sum256(payload)
	var digits [2 * sha256.Size]byte
	hex.Encode(digits[:], digest[:])
	return string(digits[:])
}

// Request is a request whose signed headers are only host, x-amz-content-sha256
// and x-amz-date.
type Request struct {
	Method, Host string
	// Path is not escaped. Send it as AppendEscapedPath encodes it.
	Path string
	// Query is not escaped. Send it as AppendCanonicalQuery encodes it.
	Query []Field
	// PayloadHash is a result of HashPayload, or UnsignedPayload.
	PayloadHash string
}

// AppendRequestHead appends the HTTP/1.1 request line and the headers Host,
// X-Amz-Content-Sha256, X-Amz-Date and Authorization, each followed by CRLF. The
// caller adds any unsigned headers, such as Content-Length and Range, and the
// empty line. For a request without a query it does not allocate.
func (s *Signer) AppendRequestHead(buffer []byte, request Request, now time.Time) []byte {
	const signedHeaders = "host;x-amz-content-sha256;x-amz-date"
	current := s.getSigningTime(now)
	headers := [...]Field{{"host", request.Host}, {"x-amz-content-sha256", request.PayloadHash}, {"x-amz-date", current.timestamp}}
	message := Message{request.Method, request.Path, request.Query, headers[:], request.PayloadHash}

	buffer = AppendEscapedPath(appendAll(buffer, request.Method, " "), request.Path)
	if len(request.Query) > 0 {
		buffer = AppendCanonicalQuery(append(buffer, '?'), request.Query)
	}
	buffer = appendAll(buffer, " HTTP/1.1\r\nHost: ", request.Host,
		"\r\nX-Amz-Content-Sha256: ", request.PayloadHash,
		"\r\nX-Amz-Date: ", current.timestamp, "\r\nAuthorization: ")
	return append(s.appendAuthorization(buffer, current, &message, signedHeaders), "\r\n"...)
}

// SignHTTP sets X-Amz-Content-Sha256, X-Amz-Date and Authorization on request.
// The signature covers the host, Content-MD5 and every x-amz-* header.
func (s *Signer) SignHTTP(request *http.Request, payloadHash string, now time.Time) {
	current := s.getSigningTime(now)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	request.Header.Set("X-Amz-Date", current.timestamp)

	message := Message{Method: request.Method, Path: request.URL.Path, PayloadHash: payloadHash}
	for name, values := range request.URL.Query() {
		message.Query = appendFields(message.Query, name, values)
	}
	message.Headers = []Field{{"host", cmp.Or(request.Host, request.URL.Host)}}
	names := []string{"host"}
	for name, values := range request.Header {
		if name = strings.ToLower(name); strings.HasPrefix(name, "x-amz-") || name == "content-md5" {
			names = append(names, name)
			message.Headers = appendFields(message.Headers, name, values)
		}
	}
	slices.Sort(names)
	request.Header.Set("Authorization", string(s.appendAuthorization(nil, current, &message, strings.Join(names, ";"))))
}

func appendFields(fields []Field, name string, values []string) []Field {
	for _, value := range values {
		fields = append(fields, Field{name, value})
	}
	return fields
}

func (s *Signer) appendAuthorization(buffer []byte, current *signingTime, message *Message, signedHeaders string) []byte {
	result := current.key.signMessage(message, signedHeaders, current.timestamp)
	buffer = appendAll(buffer, algorithm, " Credential=", s.accessKeyID, "/", current.key.scope,
		", SignedHeaders=", signedHeaders, ", Signature=")
	return hex.AppendEncode(buffer, result[:])
}

func (s *Signer) getSigningTime(now time.Time) *signingTime {
	previous := s.latest.Load()
	if previous != nil && previous.unixSeconds == now.Unix() {
		return previous
	}
	current := &signingTime{unixSeconds: now.Unix(), timestamp: now.UTC().Format(timeLayout)}
	date := current.timestamp[:dateLength]
	if previous != nil && strings.HasPrefix(previous.timestamp, date) {
		current.key = previous.key
	} else {
		current.key = newSigningKey(s.secret, date+"/"+s.region+"/"+s.service+scopeSuffix)
	}
	s.latest.Store(current)
	return current
}
