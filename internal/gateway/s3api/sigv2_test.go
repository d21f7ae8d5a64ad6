package s3api_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

// signLegacyQuery returns the parameters that a presigner derives from stringToSign.
func signLegacyQuery(stringToSign, expires string) string {
	mac := hmac.New(sha1.New, []byte(s3apitest.Secret))
	mac.Write([]byte(stringToSign))
	return url.Values{
		"AWSAccessKeyId": {s3apitest.AccessKeyID}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}.Encode()
}

// In each string to sign and target, EXPIRES stands for the time of expiry.
func TestLegacyURLGrantsOnlyWhatWasSigned(t *testing.T) {
	t.Parallel()
	const overrides = "response-cache-control=no-store&response-content-disposition=attachment"
	server := startServer(t)
	for _, test := range []struct {
		name, stringToSign, target string
		headers                    headers
		lifetime                   time.Duration
		status                     int
	}{
		{"type in the query", "PUT\n\na/b\nEXPIRES\n/user/new", "/user/new?Content-Type=a/b", nil, 0, 200},
		{"metadata in the query and a header", "PUT\n\n\nEXPIRES\nx-amz-meta-a:b\n/user/new", "/user/new?x-amz-meta-a=b", headers{"x-amz-meta-a": "b"}, 0, 200},
		{"overrides", "GET\n\n\nEXPIRES\n/user/key?" + overrides, "/user/key?" + overrides, nil, 0, 200},
		{"ampersand in a file name", "GET\n\n\nEXPIRES\n/user/key?response-content-disposition=a&b=c", "/user/key?response-content-disposition=a%26b=c", nil, 0, 200},
		{"unsigned metadata", "PUT\n\n\nEXPIRES\n/user/key", "/user/key?", headers{"x-amz-meta-a": "b"}, 0, 403},
		{"unsigned disposition", "PUT\n\n\nEXPIRES\n/user/new", "/user/new?", headers{"Content-Disposition": "inline"}, 0, 200},
		{"unsigned expiry", "PUT\n\n\nEXPIRES\n/user/new", "/user/new?", headers{"Expires": "0"}, 0, 200},
		{"unsigned caching in the query", "PUT\n\n\nEXPIRES\n/user/new", "/user/new?Cache-Control=public", nil, 0, 200},
		{"unsigned encoding of an upload", "POST\n\n\nEXPIRES\n/user/key?uploads", "/user/key?uploads&content-encoding=gzip", nil, 0, 403},
		{"unsigned migration", "PUT\n\n\nEXPIRES\n/user/key", "/user/key?", headers{adminapi.MigrationHeader: adminapi.MigrationAdd}, 0, 403},
		{"unsigned padding", "PUT\n\n\nEXPIRES\nx-amz-meta-a:b\n/user/key", "/user/key?x-amz-meta-a=b%C2%A0", nil, 0, 403},
		{"unsigned version", "GET\n\n\nEXPIRES\n/user/key", "/user/key?versionId=null", nil, 0, 403},
		{"signed version", "GET\n\n\nEXPIRES\n/user/key?versionId=null", "/user/key?versionId=null", nil, 0, 200},
		{
			"version in a file name", "GET\n\n\nEXPIRES\n/user/key?response-content-disposition=" + "a&versionId=null",
			"/user/key?response-content-disposition=a&versionId=null", nil, 0, 403,
		},
		{"seven days", "GET\n\n\nEXPIRES\n/user/key", "/user/key?", nil, 7 * 24 * time.Hour, 200},
		{"eight days", "GET\n\n\nEXPIRES\n/user/key", "/user/key?", nil, 8 * 24 * time.Hour, 400},
		{"other type", "PUT\n\na/b\nEXPIRES\n/user/key", "/user/key?Content-Type=a/b", headers{"Content-Type": "text/html"}, 0, 403},
		{"signed copy", "PUT\n\n\nEXPIRES\nx-amz-copy-source:user/new\n/user/key", "/user/key?x-amz-copy-source=user/new", nil, 0, 403},
		{
			"copy in the type", "PUT\n\n" + "\nEXPIRES\nx-amz-copy-source:user/new\nx-amz-signature:a" + "\nEXPIRES\n/user/key",
			"/user/key?x-amz-copy-source=user/new&x-amz-signature=a%0AEXPIRES", nil, 0, 403,
		},
		{
			"other object in the type", "PUT\n\n" + "\nEXPIRES\n/user/key?x-a=" + "\nEXPIRES\n/attacker/upload",
			"/user/key?x-a=%0AEXPIRES%0A/attacker/upload", nil, 0, 403,
		},
		{
			"one override absorbs another", "GET\n\n\nEXPIRES\n/user/key?" + overrides,
			"/user/key?response-cache-control=" + url.QueryEscape("no-store&response-content-disposition=attachment"), nil, 0, 403,
		},
		{
			"an override absorbs the subresource", "GET\n\n\nEXPIRES\n/user/key?response-expires=0&tagging",
			"/user/key?response-expires=0%26tagging", nil, 0, 403,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			server.putObject(t, "/user/key", "original", nil)
			expires := fmt.Sprint(time.Now().Add(max(test.lifetime, time.Hour)).Unix())
			method, _, _ := strings.Cut(test.stringToSign, "\n")
			target := strings.ReplaceAll(test.target, "EXPIRES", expires) + "&" + signLegacyQuery(strings.ReplaceAll(test.stringToSign, "EXPIRES", expires), expires)
			server.sendCall(t, call{method: method, target: target, headers: test.headers, afterSigning: removeSignature}).expectStatus(t, test.status, "")
			server.sendCall(t, call{method: "GET", target: "/user/key"}).expectBody(t, "original")
			server.sendCall(t, call{method: "HEAD", target: "/user/new"}).expectHeaders(t, headers{"Cache-Control": "", "Content-Disposition": "", "Expires": ""})
		})
	}
}
