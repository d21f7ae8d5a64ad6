package s3api_test

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// pausingBackend calls pause before each commit of a copy, part or completion.
type pausingBackend struct {
	model.Backend
	pause func(context.Context, *longwrite.Supervisor) error
}

func (b pausingBackend) pauseLongWrite(ctx context.Context) error {
	if write := longwrite.FromContext(ctx); write != nil {
		return b.pause(ctx, write)
	}
	return nil
}

func (b pausingBackend) PutObject(ctx context.Context, input model.PutInput) (model.WriteResult, error) {
	if err := b.pauseLongWrite(ctx); err != nil {
		return model.WriteResult{}, err
	}
	return b.Backend.PutObject(ctx, input)
}

func (b pausingBackend) PutPart(ctx context.Context, ref model.UploadRef, partNumber int, body model.Body) error {
	if err := b.pauseLongWrite(ctx); err != nil {
		return err
	}
	return b.Backend.PutPart(ctx, ref, partNumber, body)
}

func (b pausingBackend) CompleteUpload(ctx context.Context, _ model.CompleteInput) (model.WriteResult, error) {
	return model.WriteResult{}, b.pauseLongWrite(ctx)
}

// longWriteRoots maps each operation to the root element of its result.
var longWriteRoots = map[string]string{"copy": "CopyObjectResult", "part": "CopyPartResult", "completion": "CompleteMultipartUploadResult"}

// startLongWrite sends a large request for operation, and returns its connection.
func startLongWrite(t *testing.T, operation string, stallTimeout time.Duration, pause func(context.Context, *longwrite.Supervisor) error) rawConnection {
	t.Helper()
	server := startServer(t, withLimits(s3api.Limits{KeepAliveDelay: time.Millisecond, StallTimeout: stallTimeout}),
		func(config *s3api.Config) { config.Backend = pausingBackend{config.Backend, pause} })
	server.putObject(t, "/user/source", strings.Repeat("x", 2<<20), nil)
	uploadID := server.sendCall(t, call{method: "POST", target: "/user/key?uploads"}).findElement("UploadId")
	method, query, body := "PUT", "", ""
	switch operation {
	case "part":
		query = "?partNumber=1&uploadId=" + uploadID
	case "completion":
		method, query = "POST", "?uploadId="+uploadID
		for index := range 200 {
			body += fmt.Sprintf("<Part><PartNumber>%d</PartNumber></Part>", index+1)
		}
		body = "<CompleteMultipartUpload>" + body + "</CompleteMultipartUpload>"
	}
	request, err := http.NewRequest(method, "http://"+server.address+"/user/key"+query, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	if body == "" {
		request.Header.Set("x-amz-copy-source", "user/source")
	}
	testSigner.SignHTTP(request, sigv4.UnsignedPayload, time.Now())
	connection := server.openConnection(t)
	if err := request.Write(connection); err != nil {
		t.Fatal(err)
	}
	return connection
}

// receiveKeepAlive returns the response once the XML declaration and a space have arrived.
func (c rawConnection) receiveKeepAlive(t *testing.T) *http.Response {
	t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	start := make([]byte, len(xml.Header)+1)
	if _, err := io.ReadFull(response.Body, start); err != nil || response.StatusCode != 200 || string(start) != xml.Header+" " {
		t.Fatalf("response starts with %d %q, error %v, expected 200, the declaration and a space", response.StatusCode, start, err)
	}
	return response
}

func TestLongWriteKeepsItsConnectionAlive(t *testing.T) {
	t.Parallel()
	for operation, resultRoot := range longWriteRoots {
		for versionID, expectedRoot := range map[string]string{"": resultRoot, "another-version": "Error"} {
			t.Run(operation+"/"+expectedRoot, func(t *testing.T) {
				resume := make(chan struct{})
				response := startLongWrite(t, operation, testTimeout, func(ctx context.Context, write *longwrite.Supervisor) error {
					select {
					case <-resume:
					case <-ctx.Done():
					}
					return write.Confirm(versionID)
				}).receiveKeepAlive(t)
				defer response.Body.Close()
				close(resume)
				if rest := strings.TrimSpace(readReply(t, response).body); !strings.HasPrefix(rest, "<"+expectedRoot) || !strings.HasSuffix(rest, "</"+expectedRoot+">") {
					t.Errorf("the whitespace is followed by %q, expected the element %s", rest, expectedRoot)
				}
			})
		}
	}
}

func TestLongWriteEndsWithItsClient(t *testing.T) {
	t.Parallel()
	for operation := range longWriteRoots {
		isPaused, confirmation := make(chan struct{}), make(chan error, 1)
		connection := startLongWrite(t, operation, time.Hour, func(ctx context.Context, write *longwrite.Supervisor) error {
			close(isPaused)
			<-ctx.Done()
			confirmation <- write.Confirm("")
			return ctx.Err()
		})
		<-isPaused
		connection.Close()
		select {
		case err := <-confirmation:
			if !errors.Is(err, context.Canceled) {
				t.Errorf("%s: Confirm() = %v after the client left, expected a cancellation", operation, err)
			}
		case <-time.After(testTimeout):
			t.Fatalf("the %s outlives its client", operation)
		}
	}
}

func TestWhitespaceDoesNotCountAsProgress(t *testing.T) {
	t.Parallel()
	connection := startLongWrite(t, "copy", 2*time.Second, func(ctx context.Context, _ *longwrite.Supervisor) error {
		<-ctx.Done()
		return ctx.Err()
	})
	if received := connection.receiveReply(t); received.findElement("Code") != "ServiceUnavailable" {
		t.Errorf("a stalled copy got %q, expected ServiceUnavailable", received.body)
	}
}
