package s3api_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// checkInput is the input of the published check values of CRCs.
const checkInput = "123456789"

func formatETag(body string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(body))) }

func TestChecksumsAreVerifiedAndReturned(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for name, value := range (headers{
		"x-amz-checksum-crc32":     "y/Q5Jg==",
		"x-amz-checksum-crc32c":    "4waSgw==",
		"x-amz-checksum-crc64nvme": "rosUhgp5mIg=",
		"x-amz-checksum-sha1":      "98O8HYCOBHMq32eZZczDTKeuNEE=",
		"x-amz-checksum-sha256":    "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
	}) {
		expected := headers{name: value, "ETag": formatETag(checkInput), "x-amz-checksum-type": "FULL_OBJECT"}
		server.putObject(t, "/user/key", checkInput, headers{name: value}).expectHeaders(t, expected)
		get := call{method: "GET", target: "/user/key", headers: headers{"x-amz-checksum-mode": "ENABLED"}}
		server.sendCall(t, get).expectHeaders(t, expected)
		get.headers["Range"] = "bytes=1-"
		server.sendCall(t, get).expectHeaders(t, headers{name: ""})
	}
}

func TestChunkedPayload(t *testing.T) {
	t.Parallel()
	const chunks, trailer = "4\r\n1234\r\n5\r\n56789\r\n0\r\n", "x-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"
	server := startServer(t)
	sendChunks := func(body, decodedLength string) reply {
		return server.sendCall(t, call{method: "PUT", target: "/user/key", body: body, payloadHash: sigv4.StreamingUnsignedTrailer, headers: headers{
			"Content-Encoding": "aws-chunked,gzip", "x-amz-decoded-content-length": decodedLength, "x-amz-trailer": "x-amz-checksum-crc32",
		}})
	}
	sendChunks(chunks+trailer, "8").expectStatus(t, 400, "IncompleteBody")
	sendChunks(chunks+trailer, "10").expectStatus(t, 400, "IncompleteBody")
	sendChunks(chunks+trailer, "0").expectStatus(t, 400, "IncompleteBody")
	sendChunks(chunks, "9").expectStatus(t, 400, "IncompleteBody")
	sendChunks(chunks+"\r\n", "9").expectStatus(t, 400, "MalformedTrailerError")
	sendChunks(chunks+"x-amz-checksum-crc32:AAAAAA==\r\n\r\n", "9").expectStatus(t, 400, "BadDigest")
	sendChunks("z\r\n"+checkInput, "9").expectStatus(t, 400, "InvalidRequest")
	server.expectNoObjects(t)

	sendChunks(chunks+trailer, "9").expectStatus(t, 200, "")
	stored := server.sendCall(t, call{method: "GET", target: "/user/key"})
	stored.expectHeaders(t, headers{"Content-Encoding": "gzip", "ETag": formatETag(checkInput)})
	stored.expectBody(t, checkInput)
}

func (r reply) expectBody(t *testing.T, expected string) {
	t.Helper()
	if r.body != expected {
		t.Errorf("body = %.100q (%d bytes), expected %.100q (%d bytes)", r.body, len(r.body), expected, len(expected))
	}
}

func TestObjectSizesAroundBufferLimits(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for _, size := range []int{0, 1, 1024, 1025, 65 << 10, 65<<10 + 1, 128<<10 + 1, 3 << 20} {
		body := strings.Repeat(checkInput, size/len(checkInput)+1)[:size]
		server.putObject(t, "/user/key", body, nil).expectHeaders(t, headers{"ETag": formatETag(body)})
		server.sendCall(t, call{method: "GET", target: "/user/key"}).expectBody(t, body)
		server.sendCall(t, call{method: "HEAD", target: "/user/key"}).expectHeaders(t, headers{"Content-Length": fmt.Sprint(size)})
	}
}

func TestRangesAndConditions(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	server.putObject(t, "/user/key", checkInput, nil)
	etag, past := formatETag(checkInput), time.Unix(1e9, 0).UTC().Format(http.TimeFormat)
	modified := server.sendCall(t, call{method: "HEAD", target: "/user/key"}).header.Get("Last-Modified")
	for _, test := range []struct {
		headers            headers
		status             int
		body, contentRange string
	}{
		{headers{"Range": "bytes=2-4"}, 206, "345", "bytes 2-4/9"},
		{headers{"Range": "bytes=7-"}, 206, "89", "bytes 7-8/9"},
		{headers{"Range": "bytes=-2"}, 206, "89", "bytes 7-8/9"},
		{headers{"Range": "bytes=-20"}, 206, checkInput, "bytes 0-8/9"},
		{headers{"Range": "bytes=8-99999999999999999999999"}, 206, "9", "bytes 8-8/9"},
		{headers{"Range": "bytes=9-"}, 416, "", "bytes */9"},
		{headers{"Range": "bytes=-0"}, 416, "", "bytes */9"},
		{headers{"Range": "bytes=4-2"}, 200, checkInput, ""},
		{headers{"Range": "bytes=0-1,3-4"}, 200, checkInput, ""},
		{headers{"Range": "bytes=0-0", "If-Range": etag}, 206, "1", "bytes 0-0/9"},
		{headers{"Range": "bytes=0-0", "If-Range": past}, 200, checkInput, ""},
		{headers{"If-Match": `"other", ` + etag}, 200, checkInput, ""},
		{headers{"If-Match": `"other"`}, 412, "", ""},
		{headers{"If-Match": etag, "If-Unmodified-Since": past}, 200, checkInput, ""},
		{headers{"If-Unmodified-Since": past}, 412, "", ""},
		{headers{"If-Unmodified-Since": modified}, 200, checkInput, ""},
		{headers{"If-None-Match": "W/" + etag}, 304, "", ""},
		{headers{"If-None-Match": `"other"`, "If-Modified-Since": modified}, 200, checkInput, ""},
		{headers{"If-Modified-Since": modified}, 304, "", ""},
		{headers{"If-Modified-Since": past}, 200, checkInput, ""},
	} {
		t.Run(fmt.Sprint(test.headers), func(t *testing.T) {
			actual := server.sendCall(t, call{method: "GET", target: "/user/key", headers: test.headers}).expectStatus(t, test.status, "")
			actual.expectHeaders(t, headers{"Content-Range": test.contentRange})
			if test.status < 400 {
				actual.expectBody(t, test.body)
			}
		})
	}
}

func TestUserTextStaysText(t *testing.T) {
	t.Parallel()
	const key = "../a//b/./<Key>&\"+ %?#;\x01\r\n/ż://"
	target := "/user/" + url.PathEscape(key)
	server := startServer(t)
	server.putObject(t, target, "body", nil)
	for listTarget, expected := range (headers{
		"/user?list-type=2":       "../a//b/./&lt;Key&gt;&amp;&quot;+ %?#;&#1;&#13;&#10;/ż://",
		"/user?encoding-type=url": "../a//b/./%3CKey%3E%26%22%2B%20%25%3F%23%3B%01%0D%0A/%C5%BC%3A//",
	}) {
		if actual := server.sendCall(t, call{method: "GET", target: listTarget}).findElement("Key"); actual != expected {
			t.Errorf("GET %s: key = %q, expected %q", listTarget, actual, expected)
		}
	}
	server.sendCall(t, call{method: "GET", target: "/user/" + string(sigv4.AppendEscapedPath(nil, key))}).expectBody(t, "body")
	server.sendCall(t, call{method: "GET", target: target + "?response-content-type=a%0D%0AX-Injected:1"}).expectStatus(t, 400, "InvalidArgument")
}

func TestVirtualHostedAddressing(t *testing.T) {
	t.Parallel()
	names := make(chan string, 1)
	server := startServer(t,
		func(config *s3api.Config) { config.Domains = []string{"example.test", "S3.example.test"} },
		withPutHook(func(_ context.Context, input model.PutInput) error {
			names <- input.Bucket + " " + input.Key
			return nil
		}))
	for host, expected := range (headers{
		"halina.localhost:9000": "halina a/b",
		"j.doe.S3.example.test": "j.doe a/b",
		"halina.example.test":   "halina a/b",
		"s3.example.test":       "a b",
		"notexample.test":       "a b",
		"[::1]:9000":            "a b",
	}) {
		server.putObject(t, "/a/b", "", headers{"Host": host})
		if actual := <-names; actual != expected {
			t.Errorf("host %s: bucket and key = %q, expected %q", host, actual, expected)
		}
	}
}

func TestCompleteUploadValidatesParts(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	created := server.sendCall(t, call{method: "POST", target: "/user/key?uploads", headers: headers{"x-amz-checksum-algorithm": "CRC64NVME"}})
	target := "/user/key?uploadId=" + created.findElement("UploadId")
	bodies := []string{1: strings.Repeat("x", 5<<20), 2: "second", 3: "third", 4: "not uploaded"}
	for number := 1; number <= 3; number++ {
		server.putObject(t, fmt.Sprint(target, "&partNumber=", number), bodies[number], nil)
	}
	completeUpload := func(sentHeaders headers, numbers ...int) reply {
		var parts string
		for _, number := range numbers {
			parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, formatETag(bodies[number]))
		}
		return server.sendCall(t, call{method: "POST", target: target, headers: sentHeaders, body: "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>"})
	}
	completeUpload(nil).expectStatus(t, 400, "MalformedXML")
	completeUpload(nil, 3, 1).expectStatus(t, 400, "InvalidPartOrder")
	completeUpload(nil, 1, 1).expectStatus(t, 400, "InvalidPartOrder")
	completeUpload(nil, 1, 4).expectStatus(t, 400, "InvalidPart")
	completeUpload(nil, 1, 2, 3).expectStatus(t, 400, "EntityTooSmall")
	completeUpload(headers{"x-amz-mp-object-size": "1"}, 1, 3).expectStatus(t, 400, "InvalidRequest")
	completeUpload(headers{"x-amz-checksum-crc64nvme": "AAAAAAAAAAA="}, 1, 3).expectStatus(t, 400, "BadDigest")
	server.expectNoObjects(t)

	whole := server.putObject(t, "/user/whole", bodies[1]+bodies[3], headers{"x-amz-checksum-algorithm": "CRC64NVME"})
	completeUpload(headers{"x-amz-checksum-crc64nvme": whole.header.Get("x-amz-checksum-crc64nvme")}, 1, 3).expectStatus(t, 200, "")
	lastPart := server.sendCall(t, call{method: "GET", target: "/user/key?partNumber=2"}).expectStatus(t, 206, "")
	lastPart.expectBody(t, bodies[3])
	first, last := md5.Sum([]byte(bodies[1])), md5.Sum([]byte(bodies[3]))
	lastPart.expectHeaders(t, headers{"x-amz-mp-parts-count": "2", "ETag": fmt.Sprintf(`"%x-2"`, md5.Sum(append(first[:], last[:]...)))})
	server.sendCall(t, call{method: "GET", target: "/user/key?partNumber=3"}).expectStatus(t, 416, "InvalidPartNumber")
}

func TestCORS(t *testing.T) {
	t.Parallel()
	const origin = "https://app.example.test"
	server := startServer(t)
	sendPreflight := func(origin, method, headerNames string) reply {
		return server.sendCall(t, call{method: "OPTIONS", target: "/user/key", afterSigning: removeSignature, headers: headers{
			"Origin": origin, "Access-Control-Request-Method": method, "Access-Control-Request-Headers": headerNames,
		}})
	}
	sendPreflight(origin, "GET", "").expectStatus(t, 403, "AccessForbidden")
	server.putObject(t, "/user?cors", "\ufeff"+`<CORSConfiguration><CORSRule>
		<AllowedOrigin>https://*.example.test</AllowedOrigin><AllowedMethod>GET</AllowedMethod><AllowedHeader>x-amz-*</AllowedHeader>
		<ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>`, nil)
	sendPreflight(origin, "GET", "X-Amz-Date, x-amz-meta-a").expectStatus(t, 200, "").expectHeaders(t, headers{
		"Access-Control-Allow-Origin": origin, "Access-Control-Allow-Headers": "X-Amz-Date, x-amz-meta-a", "Access-Control-Max-Age": "60",
	})
	sendPreflight("https://example.test", "GET", "").expectStatus(t, 403, "AccessForbidden")
	sendPreflight(origin, "PUT", "").expectStatus(t, 403, "AccessForbidden")
	sendPreflight(origin, "GET", "x-amz-date, range").expectStatus(t, 403, "AccessForbidden")
	server.sendCall(t, call{method: "GET", target: "/user/key", headers: headers{"Origin": origin}}).
		expectStatus(t, 404, "NoSuchKey").expectHeaders(t, headers{"Access-Control-Allow-Origin": origin, "Access-Control-Expose-Headers": "ETag"})
}

func TestLifecycleRefusesUnsupportedRules(t *testing.T) {
	t.Parallel()
	const daily, tag = "<Expiration><Days>1</Days></Expiration>", "<Tag><Key>a</Key></Tag>"
	const expiration = "<NoncurrentVersionExpiration><NoncurrentDays>%d</NoncurrentDays>%s</NoncurrentVersionExpiration>"
	server := startServer(t)
	for rule, status := range map[string]int{
		fmt.Sprintf(expiration, 1, ""): 200,
		fmt.Sprintf(expiration, 0, ""): 400,
		"":                             400,
		"<Transition><Days>1</Days></Transition>":                                                             501,
		"<Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>":                                          400,
		"<Expiration><Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>":  400,
		"<Expiration><Days>1</Days><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>": 200,
		daily + "<Filter><Prefix>a</Prefix>" + tag + "</Filter>":                                              400,
		daily + "<Filter>" + tag + tag + "</Filter>":                                                          400,
		daily + "<Filter><Prefix>a</Prefix></Filter><Filter><Prefix/></Filter>":                               400,
		daily + "<Filter><And><Prefix>a</Prefix><Suffix>b</Suffix></And></Filter>":                            501,
		fmt.Sprintf(expiration, 1, "<NewerNoncurrentVersions>2</NewerNoncurrentVersions>"):                    501,
		fmt.Sprintf(expiration, 1, "") + "<Filter>" + tag + "</Filter>":                                       200,
	} {
		body := "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + rule + "</Rule></LifecycleConfiguration>"
		server.sendCall(t, call{method: "PUT", target: "/user?lifecycle", body: body}).expectStatus(t, status, "")
	}
}

func TestLifecycleRuleKeepsTheFormOfItsPrefix(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for _, prefix := range []string{"<Prefix>a/</Prefix>", "<Prefix></Prefix>", "<Filter><Prefix>a/</Prefix></Filter>"} {
		rule := "<Rule>" + prefix + "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
		body := "<LifecycleConfiguration>" + rule + "</LifecycleConfiguration>"
		server.sendCall(t, call{method: "PUT", target: "/user?lifecycle", body: body}).expectStatus(t, 200, "")
		if stored := server.sendCall(t, call{method: "GET", target: "/user?lifecycle"}); !strings.Contains(stored.body, rule) {
			t.Errorf("configuration = %s, expected the rule %s", stored.body, rule)
		}
	}
}
