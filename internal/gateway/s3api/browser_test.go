package s3api_test

import (
	"context"
	"mime"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func TestNonASCIIMetadataIsReturnedAsEncodedWords(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	caption := strings.Repeat("Zażółć 📷", 130)
	server.putObject(t, "/user/key", "", headers{"x-amz-meta-caption": caption, "x-amz-meta-latin": "caf\xe9", "x-amz-meta-plain": "a b"})
	received := server.sendCall(t, call{method: "HEAD", target: "/user/key"})
	received.expectHeaders(t, headers{"x-amz-meta-latin": "caf\xe9", "x-amz-meta-plain": "a b"})
	encoded := received.header.Get("x-amz-meta-caption")
	if decoded, err := new(mime.WordDecoder).DecodeHeader(encoded); err != nil || decoded != caption || !strings.HasPrefix(encoded, "=?UTF-8?") {
		t.Fatalf("x-amz-meta-caption = %q, error %v, expected RFC 2047 words", encoded, err)
	}
	// The words exceed the limit of 2 KiB, and the text does not.
	server.putObject(t, "/user/copy", "", headers{"x-amz-meta-caption": encoded})
	server.sendCall(t, call{method: "GET", target: "/user/copy"}).expectHeaders(t, headers{"x-amz-meta-caption": encoded})
}

// unreadableRulesBackend caches no key, and fails each read of a bucket with err.
type unreadableRulesBackend struct {
	model.Backend
	err error
}

func (b unreadableRulesBackend) GetBucketConfig(context.Context, string) (model.BucketConfig, error) {
	return model.BucketConfig{}, b.err
}

func (unreadableRulesBackend) PeekBucketConfig(context.Context, string) (model.BucketConfig, bool, error) {
	return model.BucketConfig{}, false, nil
}

func TestPageCanReadEveryRefusal(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sent   call
		err    error
		status int
	}{
		"overload":          {call{target: "/user?cors"}, wire.ErrOverloaded, 503},
		"outage":            {call{target: "/user?cors"}, wire.ErrUnavailable, 503},
		"suspension":        {call{target: "/user?cors"}, model.ErrAccessDenied, 403},
		"expired signature": {call{target: "/user/key", clockOffset: -time.Hour}, nil, 403},
		"invalid bucket":    {call{target: "/_/key", afterSigning: removeSignature}, nil, 403},
		"invalid query":     {call{target: "/user/key?%zz"}, nil, 400},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, func(config *s3api.Config) { config.Backend = unreadableRulesBackend{config.Backend, test.err} })
			test.sent.method, test.sent.headers = "GET", headers{"Origin": "https://app.test"}
			server.sendCall(t, test.sent).expectStatus(t, test.status, "").expectHeaders(t, headers{"Access-Control-Allow-Origin": "*"})
		})
	}
}

func TestKnownRulesDecideWhoReadsARefusal(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	server.putObject(t, "/user?cors", `<CORSConfiguration><CORSRule>
		<AllowedOrigin>https://app.test</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`, nil)
	for origin, expected := range map[string]string{"https://app.test": "https://app.test", "https://other.test": ""} {
		for _, clockOffset := range []time.Duration{0, -time.Hour} {
			server.sendCall(t, call{method: "GET", target: "/user/absent", headers: headers{"Origin": origin}, clockOffset: clockOffset}).
				expectHeaders(t, headers{"Access-Control-Allow-Origin": expected})
		}
	}
}
