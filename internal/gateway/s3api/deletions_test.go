package s3api_test

import (
	"context"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// closingBackend deletes a current version, and finds the bucket gone for any other.
type closingBackend struct{ s3api.Backend }

func (closingBackend) DeleteObject(_ context.Context, ref s3api.ObjectRef, _ s3api.Condition) (s3api.WriteResult, error) {
	if ref.VersionID != "" {
		return s3api.WriteResult{}, s3api.ErrNoSuchBucket
	}
	return s3api.WriteResult{}, nil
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

func TestDeleteObjectsAcceptsEveryKey(t *testing.T) {
	server := startServer(t, func(config *s3api.Config) { config.Backend = closingBackend{config.Backend} })
	for sent, expected := range map[string]string{
		"a&#1;b&#x1F;": "a&#1;b&#31;", "a\x01\uffff&#65534;": "a&#1;\uffff\ufffe", "\x7f\u0101&#127;\u0101": "\x7f\u0101\x7f\u0101",
		"&amp;#1;&#10;": "&amp;#1;&#10;", "<![CDATA[&#1;\x01]]>&#1;": "&amp;#1;&#1;&#1;", "<!-- <![CDATA[ -->&#127;a": "\x7fa",
	} {
		result := server.sendCall(t, call{method: "POST", target: "/halina?delete", body: "<Delete><Object><Key>" + sent + "</Key></Object></Delete>"})
		if !strings.Contains(result.body, "<Deleted><Key>"+expected+"</Key>") {
			t.Errorf("key %q: reply = %q, expected the deletion of %q", sent, result.body, expected)
		}
	}
}
