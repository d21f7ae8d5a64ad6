package s3api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const emptyLength, largeLength = "Content-Length: 0\r\n", "Content-Length: 1000000\r\n"

func TestHealthChecksAreUnsigned(t *testing.T) {
	t.Parallel()
	var isReady atomic.Bool
	server := startServer(t, func(config *s3api.Config) { config.IsReady = isReady.Load })
	sendProbe := func(target string) reply {
		return server.sendCall(t, call{method: "GET", target: target, afterSigning: removeSignature})
	}
	sendProbe("/healthz").expectStatus(t, 200, "")
	sendProbe("/readyz").expectStatus(t, 503, "")
	isReady.Store(true)
	sendProbe("/readyz").expectStatus(t, 200, "")
	if name := server.sendCall(t, call{method: "GET", target: "/healthz"}).findElement("Name"); name != "healthz" {
		t.Errorf("signed GET /healthz listed bucket %q, expected healthz", name)
	}
}

func TestAdminRoutes(t *testing.T) {
	t.Parallel()
	const target, body = model.AdminPathPrefix + "echo/halina?wait=1s", `{"text": "a"}`
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = []model.AdminRoute{{
			Method: "POST", Path: "echo/{user}", Parameters: []string{"wait"}, Permission: wire.PermissionErase | wire.PermissionAudit,
			Handle: func(_ context.Context, request *model.AdminRequest) (int, any, error) {
				var input struct{ Text string }
				err := request.DecodeJSON(&input)
				return 202, []string{request.PathValues["user"], request.Query.Get("wait"), input.Text}, err
			},
		}}
	})
	server.sendCall(t, call{method: "POST", target: target, body: body, signer: newSigner("audit")}).
		expectStatus(t, 202, "").expectBody(t, `["halina","1s","a"]`+"\n")
	server.sendCall(t, call{method: "POST", target: target, body: body, signer: newSigner("admin")}).
		expectStatus(t, 403, "").expectBody(t, `{"code":"AccessDenied","message":"The access key lacks the permission erase or audit."}`+"\n")
	server.sendCall(t, call{method: "POST", target: target, body: body, afterSigning: removeSignature}).expectStatus(t, 403, "")
	server.sendCall(t, call{method: "POST", target: target, body: body, payloadHash: sigv4.EmptyPayloadHash}).expectStatus(t, 400, "")
	server.sendCall(t, call{method: "POST", target: target, body: body + "{}"}).expectStatus(t, 400, "")
	server.sendCall(t, call{method: "POST", target: target, body: body + strings.Repeat(" ", 1<<20)}).expectStatus(t, 202, "")
	server.sendCall(t, call{method: "POST", target: target, body: body + strings.Repeat(" ", 4<<20)}).expectStatus(t, 400, "")
	server.sendCall(t, call{method: "GET", target: target}).expectStatus(t, 405, "")
	server.sendCall(t, call{method: "GET", target: model.AdminPathPrefix + "other"}).expectStatus(t, 501, "")

	// The AWS SDK's general-purpose signer sends no x-amz-content-sha256.
	signWithoutHashHeader := func(request *http.Request) {
		clear(request.Header)
		credentials := aws.Credentials{AccessKeyID: "erase", SecretAccessKey: s3apitest.Secret}
		if err := v4.NewSigner().SignHTTP(t.Context(), credentials, request, sigv4.HashPayload([]byte(body)), "s3", "us-east-1", time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	server.sendCall(t, call{method: "POST", target: target, body: body, afterSigning: signWithoutHashHeader}).expectStatus(t, 202, "")
	server.sendCall(t, call{method: "POST", target: target, body: `{"text": "b"}`, afterSigning: signWithoutHashHeader}).expectStatus(t, 403, "")
}

func TestSlowRequestsTimeOut(t *testing.T) {
	t.Parallel()
	server := startServer(t, withLimits(s3api.Limits{ClientTimeout: 500 * time.Millisecond}))
	slowHead, slowSmallBody, slowLargeBody := server.openConnection(t), server.openConnection(t), server.openConnection(t)
	slowHead.sendText(t, "PUT /user/key HTTP/1.1\r\nHo")
	slowSmallBody.sendHead(t, "PUT", "/user/key", "Content-Length: 100\r\n")
	slowSmallBody.sendText(t, "partial")
	slowLargeBody.sendHead(t, "PUT", "/user/key", largeLength)
	go func() {
		for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
			_, err = slowLargeBody.Write([]byte("x"))
		}
	}()
	for _, conn := range []rawConnection{slowHead, slowSmallBody, slowLargeBody} {
		conn.receiveReply(t).expectStatus(t, 400, "RequestTimeout")
	}
	server.expectNoObjects(t)
}

func TestBusyServerStillReportsTheTimeout(t *testing.T) {
	t.Parallel()
	server := startServer(t, withLimits(s3api.Limits{ClientTimeout: 500 * time.Millisecond}),
		withPutHook(func(_ context.Context, input model.PutInput) error {
			_, err := io.Copy(io.Discard, input.Body)
			time.Sleep(time.Second)
			return err
		}))
	conn := server.openConnection(t)
	conn.sendHead(t, "PUT", "/user/key", largeLength)
	conn.receiveReply(t).expectStatus(t, 400, "RequestTimeout")
}

func TestIdleAndSlowConnectionsCannotExcludeOthers(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	for _, text := range []string{"", "GET / HT"} {
		server := startServer(t, withLimits(s3api.Limits{MaxConnections: maxConnections, ClientTimeout: time.Hour}))
		for range maxConnections {
			server.openConnection(t).sendText(t, text)
		}
		server.putObject(t, "/user/key", "body", nil)
	}
}

// The clients keep within ClientTimeout, so the gateway ends their requests for its own sake.
func TestRequestsEndedAtTheConnectionLimitGet503(t *testing.T) {
	t.Parallel()
	const formHeaders = "Content-Type: multipart/form-data; boundary=b\r\n" + largeLength
	for name, sendPartialRequest := range map[string]func(*testing.T, rawConnection){
		"head": func(t *testing.T, conn rawConnection) { conn.sendText(t, "PUT /user/key HTTP/1.1\r\nHo") },
		"small body": func(t *testing.T, conn rawConnection) {
			conn.sendHead(t, "PUT", "/user/key", "Content-Length: 100\r\n")
		},
		"large body": func(t *testing.T, conn rawConnection) { conn.sendHead(t, "PUT", "/user/key", largeLength) },
		"document":   func(t *testing.T, conn rawConnection) { conn.sendHead(t, "POST", "/user?delete", largeLength) },
		"form": func(t *testing.T, conn rawConnection) {
			conn.sendText(t, "POST /user HTTP/1.1\r\nHost: gateway\r\n"+formHeaders+"\r\n--b\r\nContent-Dispo")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, withLimits(s3api.Limits{MaxConnections: 1, ClientTimeout: time.Hour}))
			conn := server.openConnection(t)
			sendPartialRequest(t, conn)
			conn.receiveReply(t).expectStatus(t, 503, "SlowDown")
		})
	}
}

func TestInterruptedUploadGets503(t *testing.T) {
	t.Parallel()
	server := startServer(t, withPutHook(func(_ context.Context, input model.PutInput) error {
		input.Body.Interrupt()
		_, err := io.Copy(io.Discard, input.Body)
		return err
	}))
	conn := server.openConnection(t)
	conn.sendHead(t, "PUT", "/user/key", largeLength)
	conn.receiveReply(t).expectStatus(t, 503, "SlowDown")
}

func TestStalledBackendGives503(t *testing.T) {
	t.Parallel()
	server := startServer(t, withLimits(s3api.Limits{StallTimeout: 2 * time.Second}),
		withPutHook(func(ctx context.Context, input model.PutInput) error {
			if input.Key == "stalled" {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
	conn := server.openConnection(t)
	conn.sendHead(t, "PUT", "/user/stalled", emptyLength)
	conn.receiveReply(t).expectStatus(t, 503, "ServiceUnavailable")
	conn.sendHead(t, "PUT", "/user/next", emptyLength)
	conn.receiveReply(t).expectStatus(t, 200, "")
}

func TestBlockedUploadIsLimitedAndInterruptible(t *testing.T) {
	t.Parallel()
	const bytesForOneTransfer = 100 << 10
	bodies := make(chan model.Body, 1)
	server := startServer(t, func(config *s3api.Config) { config.Memory = admission.NewMemory(bytesForOneTransfer) },
		withPutHook(func(_ context.Context, input model.PutInput) error {
			if input.Key == "blocked" {
				bodies <- input.Body
			}
			if _, err := io.Copy(io.Discard, input.Body); err != nil {
				return wire.ErrErased
			}
			return nil
		}))
	conn := server.openConnection(t)
	conn.sendHead(t, "PUT", "/user/blocked", largeLength)
	conn.sendText(t, "partial")
	blocked := <-bodies

	large := call{method: "PUT", target: "/user/large", body: strings.Repeat("x", 1<<20)}
	server.sendCall(t, large).expectStatus(t, 503, "SlowDown")
	server.putObject(t, "/user/small", "body", nil)
	blocked.Interrupt()
	conn.receiveReply(t).expectStatus(t, 410, "UserErased")
	server.sendCall(t, large).expectStatus(t, 200, "")
}

// endlessObject is a backend whose one object never ends.
type endlessObject struct {
	model.Backend
	io.Reader
	writers  chan io.Writer
	isClosed chan struct{}
}

func (o endlessObject) GetObject(context.Context, model.ObjectRef, *wipe.Arena) (model.ObjectInfo, model.Content, error) {
	return model.ObjectInfo{Size: 1 << 40}, o, nil
}

func (o endlessObject) OpenRange(context.Context, int64, int64) (io.ReadCloser, error) { return o, nil }

func (o endlessObject) WriteTo(writer io.Writer) (_ int64, err error) {
	o.writers <- writer
	for block := make([]byte, 1<<20); err == nil; {
		_, err = writer.Write(block)
	}
	return 0, err
}

func (o endlessObject) Close() error {
	close(o.isClosed)
	return nil
}

func TestBlockedDownloadEnds(t *testing.T) {
	t.Parallel()
	for name, clientTimeout := range map[string]time.Duration{"interrupt": time.Hour, "timeout": 500 * time.Millisecond} {
		object := endlessObject{Backend: s3apitest.NewBackend(), writers: make(chan io.Writer), isClosed: make(chan struct{})}
		server := startServer(t, withLimits(s3api.Limits{ClientTimeout: clientTimeout}), func(config *s3api.Config) { config.Backend = object })
		conn := server.openConnection(t)
		conn.sendHead(t, "GET", "/user/key", "")
		writer := <-object.writers
		response, err := http.ReadResponse(conn.reader, nil)
		if err != nil {
			t.Fatal(err)
		}
		if name == "interrupt" {
			writer.(model.Interrupter).Interrupt()
		}
		<-object.isClosed
		if _, err := io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%s: reading the body: error = %v, expected %v", name, err, io.ErrUnexpectedEOF)
		}
		response.Body.Close()
	}
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	t.Parallel()
	hasStarted := make(chan struct{})
	server := startServer(t, withPutHook(func(ctx context.Context, input model.PutInput) error {
		close(hasStarted)
		_, err := io.Copy(io.Discard, input.Body)
		return errors.Join(err, ctx.Err())
	}))
	idle, busy := server.openConnection(t), server.openConnection(t)
	busy.sendHead(t, "PUT", "/user/key", largeLength)
	busy.sendText(t, strings.Repeat("x", 500000))
	<-hasStarted
	go server.stop()

	if _, err := idle.reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Fatalf("reading the idle connection: error = %v, expected EOF", err)
	}
	busy.sendText(t, strings.Repeat("x", 500000))
	busy.receiveReply(t).expectStatus(t, 200, "").expectHeaders(t, headers{"Connection": "close"})
}

func TestIdleConnectionStaysOpenDuringDrainDelay(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *s3api.Config) { config.DrainDelay = 10 * time.Second })
	idle := server.openConnection(t)
	go server.stop()
	time.Sleep(2 * time.Second) // Twice the idle timeout that applies after the delay.
	idle.sendHead(t, "PUT", "/user/key", emptyLength)
	idle.receiveReply(t).expectStatus(t, 200, "").expectHeaders(t, headers{"Connection": "close"})
}
