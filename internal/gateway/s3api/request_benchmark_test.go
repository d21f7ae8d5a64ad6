package s3api_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var noteBody = strings.Repeat("x", 1<<10)

// smallRequest is one way in which clients send or fetch a note.
type smallRequest struct {
	name, method string
	// variantCount is the number of different messages, which are sent in turn.
	variantCount int
	// maxAllocationCount includes the allocations of the fake backend.
	maxAllocationCount float64
	sign               func(t testing.TB, request *http.Request)
}

var smallRequests = []smallRequest{
	{"PUT", "PUT", 1, 3, signNote},
	{"PUT with a trailer", "PUT", 1, 10, signNoteWithTrailer},
	{"GET", "GET", 1, 4, signEmptyRequest},
	{"presigned GET", "GET", 1, 5, presignRequest},
	{"GET of many sessions", "GET", 20_000, 20, signWithNewSession},
}

func setBody(request *http.Request, body string) {
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	request.Header.Set("Content-Type", "text/plain")
}

func signNote(_ testing.TB, request *http.Request) {
	setBody(request, noteBody)
	testSigner.SignHTTP(request, sigv4.HashPayload([]byte(noteBody)), time.Now())
}

// signNoteWithTrailer builds the request that the AWS SDKs send over HTTPS.
func signNoteWithTrailer(_ testing.TB, request *http.Request) {
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(noteBody))))
	setBody(request, fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(noteBody), noteBody, checksum))
	request.Header.Set("Content-Encoding", "aws-chunked")
	request.Header.Set("X-Amz-Decoded-Content-Length", fmt.Sprint(len(noteBody)))
	request.Header.Set("X-Amz-Trailer", "x-amz-checksum-crc32")
	testSigner.SignHTTP(request, sigv4.StreamingUnsignedTrailer, time.Now())
}

func signEmptyRequest(_ testing.TB, request *http.Request) {
	testSigner.SignHTTP(request, sigv4.EmptyPayloadHash, time.Now())
}

func presignRequest(t testing.TB, request *http.Request) {
	request.URL.RawQuery = "X-Amz-Expires=3600"
	credentials := aws.Credentials{AccessKeyID: s3apitest.AccessKeyID, SecretAccessKey: s3apitest.Secret}
	signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), credentials, request, sigv4.UnsignedPayload, "s3", "us-east-1", time.Now())
	testutil.RequireNoError(t, err)
	_, request.URL.RawQuery, _ = strings.Cut(signed, "?")
}

func signWithNewSession(t testing.TB, request *http.Request) {
	session, token, err := temporary.NewSession(s3apitest.AccessKeyID, temporary.Scope{Bucket: "user", Actions: temporary.GetObject}, time.Now().Add(time.Hour))
	testutil.RequireNoError(t, err)
	request.Header.Set(model.SessionTokenHeader, token)
	sigv4.NewSigner(session.AccessKeyID, temporary.DeriveSecret(s3apitest.Secret, token), "us-east-1").SignHTTP(request, sigv4.EmptyPayloadHash, time.Now())
}

// connect starts a server, and returns a function that sends it the next message over one connection. That allocates nothing.
func (r *smallRequest) connect(t testing.TB) (sendRequest func()) {
	var server *testServer
	responseEnd := []byte("\r\n\r\n")
	if r.method == "PUT" {
		server = startServer(t, withPutHook(func(_ context.Context, input model.PutInput) error {
			if _, isBuffered := input.Body.Bytes(); isBuffered {
				return nil
			}
			_, err := io.Copy(io.Discard, input.Body)
			return err
		}))
	} else {
		server, responseEnd = startServer(t), []byte(noteBody)
		server.putObject(t, "/user/notes/1", noteBody, nil)
	}
	messages := make([]bytes.Buffer, r.variantCount)
	for index := range messages {
		request := testutil.RequireValue(http.NewRequest(r.method, "http://gateway/user/notes/1", nil))
		r.sign(t, request)
		testutil.RequireNoError(t, request.Write(&messages[index]))
	}
	conn, response, sentCount := server.openConnection(t), make([]byte, 4<<10), 0
	return func() {
		sentCount++
		_, err := conn.Write(messages[sentCount%len(messages)].Bytes())
		length := 0
		for err == nil && !bytes.HasSuffix(response[:length], responseEnd) {
			var count int
			count, err = conn.Read(response[length:])
			length += count
		}
		if err != nil || !bytes.HasPrefix(response, []byte("HTTP/1.1 200")) {
			t.Fatalf("response = %q, %v", response[:length], err)
		}
	}
}

// BenchmarkSmallRequest sends one signed request after another over a socket.
func BenchmarkSmallRequest(b *testing.B) {
	for _, request := range smallRequests {
		b.Run(request.name, func(b *testing.B) {
			sendRequest := request.connect(b)
			b.ReportAllocs()
			for b.Loop() {
				sendRequest()
			}
		})
	}
}
