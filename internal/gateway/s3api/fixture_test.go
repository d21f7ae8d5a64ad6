package s3api_test

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

const testTimeout = 30 * time.Second

var testSigner = sigv4.NewSigner(s3apitest.AccessKeyID, s3apitest.Secret, "us-east-1")

// testServer is a server on loopback.
type testServer struct {
	address string
	backend *s3apitest.Backend
	client  *http.Client
	// stop shuts the server down and waits for it.
	stop func()
}

// startServer applies each option to a configuration with an empty backend.
func startServer(t testing.TB, options ...func(*s3api.Config)) *testServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &testServer{
		address: listener.Addr().String(),
		backend: s3apitest.NewBackend(),
		client:  &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: testTimeout},
	}
	config := s3api.Config{Backend: server.backend, Logger: slog.New(slog.DiscardHandler)}
	for _, option := range options {
		option(&config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- s3api.Serve(ctx, listener, config) }()
	server.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Serve() = %v", err)
		}
	})
	t.Cleanup(server.stop)
	t.Cleanup(server.client.CloseIdleConnections)
	return server
}

type headers = map[string]string

// call is a request, which by default is signed with its body's hash.
type call struct {
	method, target, body string
	headers              headers
	payloadHash          string
	signer               *sigv4.Signer
	clockOffset          time.Duration
	// afterSigning may alter the signed request.
	afterSigning func(*http.Request)
}

func removeSignature(request *http.Request) {
	for _, name := range []string{"Authorization", "X-Amz-Date", "X-Amz-Content-Sha256"} {
		request.Header.Del(name)
	}
}

type reply struct {
	status int
	header http.Header
	body   string
}

func (s *testServer) sendCall(t testing.TB, sent call) reply {
	t.Helper()
	request, err := http.NewRequest(sent.method, "http://"+s.address+sent.target, strings.NewReader(sent.body))
	if err != nil {
		t.Fatal(err)
	}
	for name, value := range sent.headers {
		request.Header.Set(name, value)
	}
	request.Host = cmp.Or(sent.headers["Host"], request.Host)
	payloadHash := cmp.Or(sent.payloadHash, sigv4.HashPayload([]byte(sent.body)))
	cmp.Or(sent.signer, testSigner).SignHTTP(request, payloadHash, time.Now().Add(sent.clockOffset))
	if sent.afterSigning != nil {
		sent.afterSigning(request)
	}
	response, err := s.client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return readReply(t, response)
}

func readReply(t testing.TB, response *http.Response) reply {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return reply{response.StatusCode, response.Header, string(body)}
}

func (s *testServer) putObject(t testing.TB, target, body string, sentHeaders headers) reply {
	t.Helper()
	return s.sendCall(t, call{method: "PUT", target: target, body: body, headers: sentHeaders}).expectStatus(t, 200, "")
}

// findElement returns the raw text of the first XML element with that name.
func (r reply) findElement(name string) string {
	if match := regexp.MustCompile("<" + name + ">([^<]*)<").FindStringSubmatch(r.body); match != nil {
		return match[1]
	}
	return ""
}

func (r reply) expectStatus(t testing.TB, status int, code string) reply {
	t.Helper()
	if r.status != status || code != "" && r.findElement("Code") != code {
		t.Fatalf("response = %d %.400s, expected %d %s", r.status, r.body, status, code)
	}
	return r
}

func (r reply) expectHeaders(t testing.TB, expected headers) {
	t.Helper()
	for name, value := range expected {
		if actual := r.header.Get(name); actual != value {
			t.Errorf("header %s = %q, expected %q", name, actual, value)
		}
	}
}

// rawConnection sends bytes that net/http would refuse to.
type rawConnection struct {
	*net.TCPConn
	reader *bufio.Reader
}

func (s *testServer) openConnection(t testing.TB) rawConnection {
	t.Helper()
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if err := conn.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	return rawConnection{conn.(*net.TCPConn), bufio.NewReader(conn)}
}

func (c rawConnection) sendText(t testing.TB, text string) {
	t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		t.Fatal(err)
	}
}

// sendHead sends a signed head. Each of extraLines ends with CRLF.
func (c rawConnection) sendHead(t testing.TB, method, path, extraLines string) {
	t.Helper()
	path, subresource, hasSubresource := strings.Cut(path, "?")
	request := sigv4.Request{Method: method, Host: "gateway", Path: path, PayloadHash: sigv4.UnsignedPayload}
	if hasSubresource {
		request.Query = []sigv4.Field{{Name: subresource}}
	}
	c.sendText(t, string(testSigner.AppendRequestHead(nil, request, time.Now()))+extraLines+"\r\n")
}

func (c rawConnection) receiveReply(t testing.TB) reply {
	t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.Close {
		response.Header.Set("Connection", "close")
	}
	return readReply(t, response)
}

// hookedBackend runs a function in place of PutObject.
type hookedBackend struct {
	model.Backend
	onPut func(context.Context, model.PutInput) error
}

func (b hookedBackend) PutObject(ctx context.Context, input model.PutInput) (model.WriteResult, error) {
	return model.WriteResult{}, b.onPut(ctx, input)
}

func withPutHook(onPut func(context.Context, model.PutInput) error) func(*s3api.Config) {
	return func(config *s3api.Config) { config.Backend = hookedBackend{config.Backend, onPut} }
}

func withLimits(limits s3api.Limits) func(*s3api.Config) {
	return func(config *s3api.Config) { config.Limits = limits }
}
