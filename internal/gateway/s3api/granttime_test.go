package s3api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

func TestGrantsExpireAtAGatewayWithASlowClock(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *s3api.Config) {
		config.GetGrantTime = func() time.Time { return time.Now().Add(48 * time.Hour) }
	})
	expires, signedAt := fmt.Sprint(time.Now().Add(time.Hour).Unix()), time.Now().UTC().Format("20060102T150405Z")
	for _, query := range []string{
		signLegacyQuery("PUT\n\n\n"+expires+"\n/user/a/b", expires),
		// The expiry is checked before the signature.
		fmt.Sprintf("X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=%s/%s/r/s3/aws4_request&X-Amz-Date=%s&X-Amz-Expires=3600&X-Amz-Signature=%064d&X-Amz-SignedHeaders=host",
			s3apitest.AccessKeyID, signedAt[:8], signedAt, 0),
	} {
		server.sendCall(t, call{method: "PUT", target: "/user/a/b?" + query, afterSigning: removeSignature}).expectStatus(t, 403, "AccessDenied")
	}
	form := formatFields("key", "a/b") + signPolicy(time.Hour, "") + formatPart(`name="file"`, "late") + formEnd
	server.postForm(t, "/user", form).expectStatus(t, 403, "AccessDenied")
	session := server.assumeRole(t, s3apitest.AccessKeyID, "user")
	server.sendCall(t, session.signCall("PUT", "/user/a/b", "", nil)).expectStatus(t, 400, "ExpiredToken")
	server.expectNoObjects(t)
}
