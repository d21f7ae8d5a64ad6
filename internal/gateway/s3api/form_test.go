package s3api_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

const formEnd = "--boundary--\r\n"

func formatPart(disposition, value string) string {
	return "--boundary\r\nContent-Disposition: form-data; " + disposition + "\r\n\r\n" + value + "\r\n"
}

// formatFields takes alternating names and values.
func formatFields(texts ...string) (parts string) {
	for pair := range slices.Chunk(texts, 2) {
		parts += formatPart(`name="`+pair[0]+`"`, pair[1])
	}
	return parts
}

// signPolicy returns the fields that allow keys below a/ in the bucket user.
func signPolicy(lifetime time.Duration, extraConditions string) string {
	policy := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, `{"expiration": %q, "conditions": [{"bucket": "user"}, ["starts-with", "$key", "a/"]%s]}`,
		time.Now().Add(lifetime).Format(time.RFC3339), extraConditions))
	mac := hmac.New(sha1.New, []byte(s3apitest.Secret))
	mac.Write([]byte(policy))
	return formatFields("AWSAccessKeyId", s3apitest.AccessKeyID, "Policy", policy, "Signature", base64.StdEncoding.EncodeToString(mac.Sum(nil)))
}

func (s *testServer) postForm(t *testing.T, target, body string) reply {
	t.Helper()
	s.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return s.sendCall(t, call{method: "POST", target: target, body: body, afterSigning: removeSignature, headers: headers{
		"Content-Type": "multipart/form-data; boundary=boundary", "x-amz-meta-unsigned": "a",
	}})
}

func TestFormStoresFileAndFields(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for _, size := range []int{0, 1, 64 << 10, 113 << 10, 1 << 20} {
		content := strings.Repeat("\r\n--boundar", size)[:size]
		conditions := fmt.Sprintf(`, ["content-length-range", %d, "%d"], ["starts-with", "$Content-Type", "image/"], {"x-amz-meta-price": "\$1"}, {"success_action_status": "201"}`, size, size)
		fields := formatFields("key", "a/${filename}", "Content-Type", "image/png", "x-amz-meta-price", "$1", "success_action_status", "201", "x-ignore-a", "b")
		body := signPolicy(time.Hour, conditions) + fields + formatPart(`name="file"; filename="C:\\photos\\ż.png"`, content) + formatFields("submit", "Upload") + formEnd
		posted := server.postForm(t, "/user", body).expectStatus(t, 201, "")
		posted.expectHeaders(t, headers{"ETag": formatETag(content), "Location": "http://" + server.address + "/user/a/%C5%BC.png"})
		stored := server.sendCall(t, call{method: "GET", target: "/user/" + posted.findElement("Key")})
		stored.expectBody(t, content)
		stored.expectHeaders(t, headers{"Content-Type": "image/png", "x-amz-meta-price": "$1", "x-amz-meta-unsigned": ""})
	}
	const redirect = "https://app.test/done?a=b"
	body := signPolicy(time.Hour, `, {"success_action_redirect": "`+redirect+`"}`) + formatFields("key", "a/b", "success_action_redirect", redirect, "file", "") + formEnd
	server.postForm(t, "/user", body).expectStatus(t, 303, "").
		expectHeaders(t, headers{"Location": redirect + "&bucket=user&etag=%22d41d8cd98f00b204e9800998ecf8427e%22&key=a%2Fb"})
}

func TestRefusedFormStoresNothing(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	key, padding := formatFields("key", "a/b"), formatFields("x-ignore-padding", strings.Repeat("x", 50<<10))
	valid := signPolicy(time.Hour, "") + key
	withCondition := func(condition string, fields ...string) string {
		return signPolicy(time.Hour, ", "+condition) + key + formatFields(fields...)
	}
	for _, size := range []int{1000, 300_000} {
		file := formatFields("file", strings.Repeat("x", size))
		end := file + formEnd
		for name, test := range map[string]struct {
			body   string
			status int
			code   string
		}{
			"unsigned":             {key + end, 403, "AccessDenied"},
			"altered policy":       {strings.Replace(valid, "eyJ", "eyK", 1) + end, 403, "SignatureDoesNotMatch"},
			"expired":              {signPolicy(-time.Minute, "") + key + end, 403, "AccessDenied"},
			"valid for a year":     {signPolicy(365*24*time.Hour, "") + key + end, 400, "InvalidPolicyDocument"},
			"unknown operator":     {withCondition(`["ends-with", "$key", "b"]`) + end, 400, "InvalidPolicyDocument"},
			"other key":            {signPolicy(time.Hour, "") + formatFields("key", "b/a") + end, 403, "AccessDenied"},
			"two keys":             {valid + formatFields("KEY", "b/a") + end, 400, "InvalidArgument"},
			"field not in policy":  {valid + formatFields("Content-Type", "text/html") + end, 403, "AccessDenied"},
			"required field":       {withCondition(`{"Cache-Control": "no-store"}`) + end, 403, "AccessDenied"},
			"list of types":        {withCondition(`["starts-with", "$Content-Type", "image/"]`, "Content-Type", "image/png, text/html") + end, 403, "AccessDenied"},
			"line break":           {withCondition(`["starts-with", "$x-amz-meta-a", ""]`, "x-amz-meta-a", "a\r\nb: c") + end, 400, "InvalidArgument"},
			"public ACL":           {withCondition(`{"acl": "public-read"}`, "acl", "public-read") + end, 501, "NotImplemented"},
			"wrong checksum":       {withCondition(`{"x-amz-checksum-crc32": "AAAAAQ=="}`, "x-amz-checksum-crc32", "AAAAAQ==") + end, 400, "BadDigest"},
			"one byte too large":   {withCondition(fmt.Sprintf(`["content-length-range", 0, %d]`, size-1)) + end, 400, "EntityTooLarge"},
			"one byte too small":   {withCondition(fmt.Sprintf(`["content-length-range", %d, 1000000]`, size+1)) + end, 400, "EntityTooSmall"},
			"no file":              {valid + formEnd, 400, "InvalidArgument"},
			"no final boundary":    {valid + file, 400, "IncompleteBody"},
			"large fields":         {valid + padding + end, 400, "MaxPostPreDataLengthExceededError"},
			"large ignored fields": {valid + file + padding + formEnd, 400, "MaxPostPreDataLengthExceededError"},
		} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) { server.postForm(t, "/user", test.body).expectStatus(t, test.status, test.code) })
		}
		server.postForm(t, "/other", valid+end).expectStatus(t, 403, "AccessDenied")
		server.postForm(t, "/other", valid+formatFields("bucket", "user")+end).expectStatus(t, 403, "AccessDenied")
	}
	server.expectNoObjects(t)
}

func TestFormEncodingsOfMobileFrameworks(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for name, test := range map[string]struct{ boundary, parameters, fileDisposition, expectedName string }{
		"unquoted boundary with a slash": {"a/b.c", "boundary=a/b.c", `name="file"; filename="a.png"`, "a.png"},
		"repeated charset":               {"b(=)", "charset=utf-8; boundary=b(=); charset=UTF-8", `name="file"; filename="b.png"`, "b.png"},
		"unquoted values":                {"b", `boundary="b"`, `name=file; filename=c (1).png`, "c (1).png"},
		"partly encoded filename*":       {"b", "boundary=b", `name="file"; filename="_(1).png"; filename*=utf-8''%C5%BC(1).png`, "ż(1).png"},
		"unescaped quotes":               {"b", "boundary=b", `name="file"; filename="d "1".png"`, `d "1".png`},
		"escaped quotes and a semicolon": {"b", "boundary=b", `filename="e\"; name=x.png";Name="file";`, `e"; name=x.png`},
	} {
		t.Run(name, func(t *testing.T) {
			body := signPolicy(time.Hour, "") + formatFields("key", "a/${filename}") + formatPart(test.fileDisposition, name) + formEnd
			server.sendCall(t, call{
				method: "POST", target: "/user", body: strings.ReplaceAll(body, "--boundary", "--"+test.boundary),
				headers: headers{"Content-Type": "multipart/form-data; " + test.parameters}, afterSigning: removeSignature,
			}).expectStatus(t, 204, "")
			target := sigv4.AppendEscapedPath(nil, "/user/a/"+test.expectedName)
			server.sendCall(t, call{method: "GET", target: string(target)}).expectBody(t, name)
		})
	}
}

func TestChunkedForm(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	postChunked := func(maxBytes int, content, suffix string) reply {
		body := signPolicy(time.Hour, fmt.Sprintf(`, ["content-length-range", 0, %d]`, maxBytes)) + formatFields("key", "a/b", "file", content) + suffix
		return server.sendCall(t, call{
			method: "POST", target: "/user", body: body, headers: headers{"Content-Type": "multipart/form-data; boundary=boundary"},
			afterSigning: func(request *http.Request) {
				removeSignature(request)
				request.ContentLength = -1
			},
		})
	}
	for _, size := range []int{0, 65 << 10, 65<<10 + 1, 65<<10 + 2, 200_000} {
		content := strings.Repeat("x", size)
		postChunked(size, content, formEnd).expectStatus(t, 204, "")
		postChunked(size, content+"y", formEnd).expectStatus(t, 400, "EntityTooLarge")
		postChunked(size+100, content+"y", "").expectStatus(t, 400, "IncompleteBody")
		postChunked(size+1, content+"y", formatFields("submit", strings.Repeat("x", 60<<10))+formEnd).expectStatus(t, 400, "MaxPostPreDataLengthExceededError")
		server.sendCall(t, call{method: "GET", target: "/user/a/b"}).expectBody(t, content)
	}
}
