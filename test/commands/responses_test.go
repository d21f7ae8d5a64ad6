package commands

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestSavedResponseIsASCIIAndVerifies(t *testing.T) {
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("halina")
	cluster.EraseUsers("halina")
	trustPath, responsePath := filepath.Join(t.TempDir(), "trust.json"), filepath.Join(t.TempDir(), "response.json")
	harness.RequireNoError(t, os.WriteFile(trustPath, []byte(cluster.RunCLI("receipt", "trust")), 0o600))
	for _, request := range []client.Request{
		{Method: http.MethodGet, Path: "erasures/halina"},
		{Method: http.MethodPost, Path: "receipts", Body: client.ReceiptsRequest{Users: []string{"halina"}}},
	} {
		var response json.RawMessage
		harness.RequireNoError(t, cluster.Client.Call(t.Context(), request, &response))
		if utf8.RuneCount(response) != len(response) {
			t.Errorf("the response of %s is not ASCII: %s", request.Path, response)
		}
		harness.RequireNoError(t, os.WriteFile(responsePath, response, 0o600))
		cluster.RunCLI("receipt", "verify", responsePath, "--trust", trustPath, "--user", "halina")
	}
}

func TestTraceNamesTheUserOfTheCredentialsOrOfThePath(t *testing.T) {
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("halina", "marek")
	ctx := t.Context()
	parent := testutil.RequireValue(cluster.NewS3Client(0).Options().Credentials.Retrieve(ctx))
	session, token, err := temporary.NewSession(parent.AccessKeyID, temporary.Scope{Bucket: "halina", Actions: temporary.GetObject}, time.Now().Add(time.Hour))
	harness.RequireNoError(t, err)
	device := cluster.NewS3Client(0, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(session.AccessKeyID, temporary.DeriveSecret(parent.SecretAccessKey, token), token)
	})
	_, readErr := device.Get(ctx, "marek", "note")
	if _, err := cluster.Client.GetErasure(ctx, "halina", 0); harness.GetErrorCode(readErr) != "AccessDenied" || !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("errors = %v and %v, expected AccessDenied and ErrNotFound", readErr, err)
	}
	for userID, expected := range map[string][]string{"halina": {"Admin", "GetObject"}, "marek": nil} {
		var operations []string
		for _, trace := range testutil.RequireValue(cluster.Client.ListTraces(ctx, client.TraceQuery{UserID: userID})).Traces {
			operations = append(operations, trace.Operation)
		}
		if operations = slices.Compact(slices.Sorted(slices.Values(operations))); !slices.Equal(operations, expected) {
			t.Errorf("traced operations of %s = %q, expected %q", userID, operations, expected)
		}
	}
}
