package s3api_test

import (
	"context"
	"encoding/xml"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// closingBackend deletes a current version, and finds the bucket gone for any other.
type closingBackend struct{ model.Backend }

func (closingBackend) DeleteObject(_ context.Context, ref model.ObjectRef, _ model.Condition) (model.WriteResult, error) {
	if ref.VersionID != "" {
		return model.WriteResult{}, model.ErrNoSuchBucket
	}
	return model.WriteResult{}, nil
}

func TestDeleteObjectsIsRefusedOnlyWithoutEffect(t *testing.T) {
	const accepted, refused = "<Object><Key>a</Key></Object>", "<Object><Key>a</Key><VersionId>null</VersionId></Object>"
	server := startServer(t, func(config *s3api.Config) { config.Backend = closingBackend{config.Backend} })
	sendEntries := func(entries string) reply {
		return server.sendCall(t, call{method: "POST", target: "/halina?delete", body: "<Delete>" + entries + "</Delete>"})
	}
	sendEntries(refused+accepted).expectStatus(t, 404, "NoSuchBucket")
	result := sendEntries(accepted + refused)
	if !strings.Contains(result.body, "<Deleted>") || result.findElement("Code") != "NoSuchBucket" {
		t.Errorf("reply = %+v, expected one deletion and one error", result)
	}
}

// deletionRecorder sends each deleted key to deletedKeys.
type deletionRecorder struct {
	model.Backend
	deletedKeys chan string
}

func (r deletionRecorder) DeleteObject(_ context.Context, ref model.ObjectRef, _ model.Condition) (model.WriteResult, error) {
	r.deletedKeys <- strings.Clone(ref.Key)
	return model.WriteResult{}, nil
}

func TestDeleteObjectsAcceptsEveryKey(t *testing.T) {
	deletedKeys := make(chan string, 1)
	server := startServer(t, func(config *s3api.Config) { config.Backend = deletionRecorder{config.Backend, deletedKeys} })
	for sent, expected := range map[string]string{
		"a&#1;b&#x1F;": "a\x01b\x1f", "a\x01\uffff&#65534;": "a\x01\uffff\ufffe", "\x7f\u0101&#127;\u0101": "\x7f\u0101\x7f\u0101",
		"&amp;#1;&#10;": "&#1;\n", "<![CDATA[&#1;\x01]]>&#1;": "&#1;\x01\x01", "<!-- <![CDATA[ -->&#127;a": "\x7fa",
	} {
		result := server.sendCall(t, call{method: "POST", target: "/halina?delete", body: "<Delete><Object><Key>" + sent + "</Key></Object></Delete>"})
		if result.status != 200 || len(deletedKeys) == 0 || <-deletedKeys != expected {
			t.Fatalf("key %q: reply = %q, expected the deletion of %q", sent, result.body, expected)
		}
	}
}

func TestDeleteObjectsReplyIsValidXML(t *testing.T) {
	server := startServer(t, func(config *s3api.Config) { config.Backend = closingBackend{config.Backend} })
	for sent, expected := range map[string]struct {
		deletedCount int
		errorText    string
	}{"a&#1;": {0, `a\x01`}, "a\uffff": {0, `a\uffff`}, "a\x7f&#10;": {1, "<Error><Key>a\x7f&#10;</Key>"}} {
		entry := "<Object><Key>" + sent + "</Key>"
		result := server.sendCall(t, call{method: "POST", target: "/halina?delete", body: "<Delete>" + entry + "</Object>" + entry + "<VersionId>null</VersionId></Object></Delete>"})
		var decoded struct{ Deleted, Error []struct{} }
		err := xml.Unmarshal([]byte(result.body), &decoded)
		if err != nil || len(decoded.Deleted) != expected.deletedCount || len(decoded.Error) != 1 || !strings.Contains(result.body, expected.errorText) {
			t.Errorf("key %q: reply = %q, %v, expected %+v", sent, result.body, err, expected)
		}
	}
}
