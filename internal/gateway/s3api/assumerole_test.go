package s3api_test

import (
	"context"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

// testSession signs calls with temporary credentials.
type testSession struct{ id, secret, token string }

func (s testSession) signCall(method, target, body string, extra headers) call {
	sent := call{method: method, target: target, body: body, signer: sigv4.NewSigner(s.id, s.secret, "us-east-1"), headers: headers{"x-amz-security-token": s.token}}
	for name, value := range extra {
		sent.headers[name] = value
	}
	return sent
}

func (s *testServer) assumeRole(t *testing.T, parentKeyID, role string) testSession {
	t.Helper()
	body := url.Values{"Action": {"AssumeRole"}, "RoleArn": {temporary.ResourcePrefix + role}}.Encode()
	issued := s.sendCall(t, call{method: "POST", target: "/", body: body, signer: newSigner(parentKeyID)}).expectStatus(t, 200, "")
	return testSession{issued.findElement("AccessKeyId"), issued.findElement("SecretAccessKey"), issued.findElement("SessionToken")}
}

func TestTemporaryCredentialsStayInScope(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = []model.AdminRoute{{Method: "POST", Path: "users", Permission: wire.AllPermissions,
			Handle: func(context.Context, *model.AdminRequest) (int, any, error) { return 200, nil, nil }}}
	})
	server.putObject(t, "/user/private", "private", nil)
	session := server.assumeRole(t, s3apitest.AccessKeyID, "user/a/")
	for _, allowed := range []string{"PUT /user/a/b", "GET /user/a/b", "GET /user?list-type=2&prefix=a/b", "HEAD /user", "POST /user/a/c?uploads"} {
		method, target, _ := strings.Cut(allowed, " ")
		server.sendCall(t, session.signCall(method, target, "", nil)).expectStatus(t, 200, "")
	}
	for _, refused := range []string{
		"GET /other/a/b", "HEAD /other", "GET /user/private", "PUT /user/a", "DELETE /user/private", "GET /user/private?tagging", "GET /user/private?attributes",
		"POST /user/private?uploads", "PUT /user/private?uploadId=a&partNumber=1", "GET /user/private?uploadId=a", "DELETE /user/private?uploadId=a",
		"GET /", "GET /user", "GET /user?list-type=2&prefix=a", "GET /user?versions", "GET /user?uploads&prefix=b/",
		"PUT /user", "DELETE /user", "PUT /user?cors", "PUT /user?versioning", "PUT /user?lifecycle", "DELETE /user?lifecycle", "PUT /user?tagging", "GET /user?tagging",
		"POST /?Action=AssumeRole&RoleArn=arn:aws:s3:::user/a/", "POST " + model.AdminPathPrefix + "users",
	} {
		method, target, _ := strings.Cut(refused, " ")
		t.Run(refused, func(t *testing.T) {
			server.sendCall(t, session.signCall(method, target, "", nil)).expectStatus(t, 403, "")
		})
	}
	for source, status := range map[string]int{"user/a/b": 200, "user/private": 403, "other/a/b": 403} {
		server.sendCall(t, session.signCall("PUT", "/user/a/copy", "", headers{"x-amz-copy-source": source})).expectStatus(t, status, "")
	}
	server.sendCall(t, session.signCall("POST", "/user?delete", "<Delete><Object><Key>private</Key></Object></Delete>", nil)).expectStatus(t, 200, "AccessDenied")
	server.sendCall(t, server.assumeRole(t, "read.admin", "user").signCall("PUT", "/user/a/b", "", nil)).expectStatus(t, 403, "AccessDenied")
}

func TestSessionTokenCannotBeAlteredOrOutlived(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	narrow, wide := server.assumeRole(t, "write", "user/a/"), server.assumeRole(t, "write", "user")
	expired, token, err := temporary.NewSession("write", temporary.Scope{Bucket: "user", Actions: temporary.PutObject}, time.Now().Add(-time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	for code, session := range map[string]testSession{
		"SignatureDoesNotMatch": {wide.id, narrow.secret, wide.token},
		"InvalidToken":          {narrow.id, narrow.secret, wide.token},
		"InvalidAccessKeyId":    {narrow.id, narrow.secret, ""},
		"ExpiredToken":          {expired.AccessKeyID, temporary.DeriveSecret(s3apitest.Secret, token), token},
	} {
		if actual := server.sendCall(t, session.signCall("PUT", "/user/key", "", nil)).findElement("Code"); actual != code {
			t.Errorf("error code = %q, expected %s", actual, code)
		}
	}
	server.expectNoObjects(t)
}

func TestInvalidAssumeRole(t *testing.T) {
	t.Parallel()
	const valid = "Action=AssumeRole&RoleArn=arn:aws:s3:::user"
	server := startServer(t)
	for body, code := range map[string]string{
		"Action=GetSessionToken": "InvalidAction",
		"Action=AssumeRole&RoleArn=arn:aws:iam::123456789012:role/app": "ValidationError",
		valid + "*":                          "ValidationError",
		valid + "A":                          "ValidationError",
		valid + "&DurationSeconds=43201":     "ValidationError",
		valid + "&RoleArn=arn:aws:s3:::b":    "ValidationError",
		valid + "&Policy={}":                 "MalformedPolicyDocument",
		valid + "&PolicyArns.member.1.arn=a": "NotImplemented",
	} {
		if actual := server.sendCall(t, call{method: "POST", target: "/", body: body}).findElement("Code"); actual != code {
			t.Errorf("%s: error code = %q, expected %s", body, actual, code)
		}
	}
	server.sendCall(t, call{method: "POST", target: "/", body: valid, signer: newSigner("admin.erase")}).expectStatus(t, 403, "AccessDenied")
}

func TestTagsNeedTheirOwnActions(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	tagged := headers{"x-amz-tagging": "a=b"}
	server.putObject(t, "/user/tagged", "", tagged)
	server.putObject(t, "/user/plain", "", nil)
	for actions, expected := range map[temporary.Action]struct {
		writeStatus, copyStatus int
		tagCount                string
	}{
		0:                          {403, 403, ""},
		temporary.PutObjectTagging: {200, 403, ""},
		temporary.GetObjectTagging: {403, 403, "1"},
		temporary.GetObjectTagging | temporary.PutObjectTagging: {200, 200, "1"},
	} {
		scope := temporary.Scope{Bucket: "user", Actions: temporary.GetObject | temporary.PutObject | actions}
		issued, token, err := temporary.NewSession(s3apitest.AccessKeyID, scope, time.Now().Add(time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		session := testSession{issued.AccessKeyID, temporary.DeriveSecret(s3apitest.Secret, token), token}
		sendCall := func(method, target string, extra headers) reply {
			return server.sendCall(t, session.signCall(method, target, "", extra))
		}
		sendCall("PUT", "/user/new", headers{"x-amz-copy-source": "user/plain"}).expectStatus(t, 200, "")
		sendCall("PUT", "/user/new", tagged).expectStatus(t, expected.writeStatus, "")
		sendCall("POST", "/user/new?uploads", tagged).expectStatus(t, expected.writeStatus, "")
		sendCall("PUT", "/user/new", headers{"x-amz-copy-source": "user/tagged", "x-amz-tagging-directive": "REPLACE", "x-amz-tagging": "c=d"}).
			expectStatus(t, expected.writeStatus, "")
		sendCall("PUT", "/user/new", headers{"x-amz-copy-source": "user/tagged"}).expectStatus(t, expected.copyStatus, "")
		sendCall("GET", "/user/tagged", nil).expectHeaders(t, headers{"x-amz-tagging-count": expected.tagCount})
	}
}
