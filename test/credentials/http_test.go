package credentials

import (
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awscredentials "github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	objectKey       = "shared/object"
	objectPath      = "/" + userID + "/" + objectKey
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// httpCredential is a key that signs each request, or the query of a presigned URL, or neither.
type httpCredential struct {
	name           string
	key            aws.Credentials
	presignedQuery string
	isAdmitted     func(route) bool
}

type routeTester struct {
	t          *testing.T
	cluster    *harness.Cluster
	httpClient *http.Client
	// uploadID names an open upload of objectKey, which UploadPartCopy looks up before it checks its source.
	uploadID string
}

func (r routeTester) getBaseURL() string { return r.cluster.ListEndpoints()[0] }

func (r routeTester) createKey(permissions ...string) aws.Credentials {
	key := testutil.RequireValue(r.cluster.Client.CreateAccessKey(r.t.Context(), client.CreateAccessKeyRequest{Permissions: permissions}))
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

// assumeRole returns temporary credentials for resource, which is BUCKET or BUCKET/PREFIX.
func (r routeTester) assumeRole(parent aws.Credentials, resource string) aws.Credentials {
	status, body := r.sendRequest(httpCredential{key: parent}, route{method: http.MethodPost, target: "/?Action=AssumeRole&RoleArn=arn:aws:s3:::" + resource})
	var reply struct {
		ID     string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		Secret string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token  string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	}
	if err := xml.Unmarshal([]byte(body), &reply); err != nil || reply.Token == "" {
		r.t.Fatalf("AssumeRole for %s: status %d, error %v, body %s", resource, status, err, body)
	}
	return aws.Credentials{AccessKeyID: reply.ID, SecretAccessKey: reply.Secret, SessionToken: reply.Token}
}

// presignV4 and presignV2 return the query of a URL for objectPath that lasts for an hour from signedAt.
func (r routeTester) presignV4(key aws.Credentials, method string, signedAt time.Time) string {
	request := testutil.RequireValue(http.NewRequest(method, r.getBaseURL()+objectPath+"?X-Amz-Expires=3600", nil))
	signed, _, err := v4.NewSigner().PresignHTTP(r.t.Context(), key, request, unsignedPayload, "s3", node.DefaultRegion, signedAt)
	harness.RequireNoError(r.t, err)
	return testutil.RequireValue(url.Parse(signed)).RawQuery
}

func presignV2(key aws.Credentials, method string, signedAt time.Time) string {
	expires := fmt.Sprint(signedAt.Add(time.Hour).Unix())
	mac := hmac.New(sha1.New, []byte(key.SecretAccessKey))
	mac.Write([]byte(method + "\n\n\n" + expires + "\n" + objectPath))
	return url.Values{"AWSAccessKeyId": {key.AccessKeyID}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}.Encode()
}

// encodeForm returns a POST form for objectKey, which is unsigned if key is zero.
func (r routeTester) encodeForm(key aws.Credentials) (body []byte, contentType string) {
	fields := map[string]string{"key": objectKey}
	if key.HasKeys() {
		s3Client := r.cluster.NewS3Client(0, func(options *s3.Options) { options.Credentials = awscredentials.StaticCredentialsProvider{Value: key} })
		input := &s3.PutObjectInput{Bucket: new(userID), Key: new(objectKey)}
		fields = testutil.RequireValue(s3.NewPresignClient(s3Client.Client).PresignPostObject(r.t.Context(), input)).Values
	}
	var buffer bytes.Buffer
	writer := multipart.NewWriter(&buffer)
	for name, value := range fields {
		harness.RequireNoError(r.t, writer.WriteField(name, value))
	}
	testutil.RequireValue(writer.CreateFormFile("file", "empty"))
	harness.RequireNoError(r.t, writer.Close())
	return buffer.Bytes(), writer.FormDataContentType()
}

// sendRequest makes an admitted request to change the cluster fail as invalid, or as one
// for an unknown item. Only objectKey and the bucket's settings can change.
func (r routeTester) sendRequest(credential httpCredential, selected route) (status int, body string) {
	target, header, content := selected.target, http.Header{}, []byte(nil)
	switch selected.name {
	case "Admin":
		target = client.PathPrefix + strings.NewReplacer("{user}", userID, "{id}", "unknown").Replace(target)
		if selected.method == http.MethodPost {
			target += "?unknown-parameter"
		}
	case "CopyObject", "UploadPartCopy":
		target = strings.Replace(target, "unknown", url.QueryEscape(r.uploadID), 1)
		header.Set("x-amz-copy-source", objectPath+"-source")
	case "RenameObject":
		header.Set("x-amz-rename-source", objectKey+"-absent")
	case "Batch":
		content = []byte(`{"operations": [{"type": "delete", "key": "` + objectKey + `"}]}`)
	case "DeleteObjects":
		content = []byte("<Delete><Object><Key>" + objectKey + "</Key></Object></Delete>")
		digest := md5.Sum(content)
		header.Set("Content-MD5", base64.StdEncoding.EncodeToString(digest[:]))
	case "PostObject":
		var contentType string
		content, contentType = r.encodeForm(credential.key)
		header.Set("Content-Type", contentType)
		credential.key = aws.Credentials{}
	}
	request := testutil.RequireValue(http.NewRequestWithContext(r.t.Context(), selected.method, r.getBaseURL()+target, bytes.NewReader(content)))
	request.Header, request.URL.RawQuery = header, strings.Trim(request.URL.RawQuery+"&"+credential.presignedQuery, "&")
	if credential.key.HasKeys() {
		header.Set("x-amz-content-sha256", unsignedPayload)
		harness.RequireNoError(r.t, v4.NewSigner().SignHTTP(r.t.Context(), credential.key, request, unsignedPayload, "s3", node.DefaultRegion, time.Now()))
	}
	response, err := r.httpClient.Do(request)
	harness.RequireNoError(r.t, err)
	defer response.Body.Close()
	return response.StatusCode, string(testutil.RequireValue(io.ReadAll(response.Body)))
}

// isRefusal covers the entries of DeleteObjects, and the status 400 of an expired session token.
func isRefusal(selected route, status int, body string) bool {
	if selected.target == "traces" && status == http.StatusOK {
		return false // The body lists the error codes of earlier requests.
	}
	return status == http.StatusForbidden || strings.Contains(body, "AccessDenied") || strings.Contains(body, "ExpiredToken") ||
		(selected.method == http.MethodHead && status == http.StatusBadRequest)
}

func refuseAll(route) bool { return false }

func (r routeTester) listAccessKeyCredentials() []httpCredential {
	all := []string{"read", "write", "erase", "hold", "audit", "admin", "crypto"}
	wrongSecret := r.createKey(all...)
	wrongSecret.SecretAccessKey += "X"
	list := []httpCredential{{name: "none", isAdmitted: refuseAll}, {name: "wrong secret", key: wrongSecret, isAdmitted: refuseAll}}
	sets := [][]string{{"read", "write"}, {"read", "hold"}, all}
	for index := range all {
		sets = append(sets, all[index:index+1], slices.Concat(all[:index], all[index+1:]))
	}
	for _, permissions := range sets {
		list = append(list, httpCredential{
			name: "access key with " + strings.Join(permissions, ","), key: r.createKey(permissions...),
			isAdmitted: func(selected route) bool { return selected.admits(permissions) },
		})
	}
	return list
}

func (r routeTester) listTemporaryCredentials(parent aws.Credentials) (list []httpCredential) {
	addCredential := func(name string, key aws.Credentials, scopes string, permissions ...string) {
		list = append(list, httpCredential{name: "temporary credentials " + name, key: key, isAdmitted: func(selected route) bool {
			return strings.Contains(scopes, selected.scope) && selected.admits(permissions)
		}})
	}
	addCredential("for the bucket", r.assumeRole(parent, userID), "bucket prefix", "read", "write")
	addCredential("for the prefix", r.assumeRole(parent, userID+"/shared/"), "bucket prefix", "read", "write")
	addCredential("for another prefix", r.assumeRole(parent, userID+"/other/"), "bucket", "read", "write")
	addCredential("for another bucket", r.assumeRole(parent, "other"), "")
	for _, permission := range []string{"read", "write"} {
		addCredential("from a key with "+permission, r.assumeRole(r.createKey(permission, "admin"), userID), "bucket prefix", permission)
	}
	// AssumeRole issues nothing that expires within 15 minutes.
	issued := testutil.RequireValue(temporary.ParseToken(r.assumeRole(parent, userID).SessionToken))
	session, token, err := temporary.NewSession(parent.AccessKeyID, issued.Scope, time.Now().Add(-time.Minute))
	harness.RequireNoError(r.t, err)
	expired := aws.Credentials{AccessKeyID: session.AccessKeyID, SecretAccessKey: temporary.DeriveSecret(parent.SecretAccessKey, token), SessionToken: token}
	addCredential("that have expired", expired, "")
	return list
}

func (r routeTester) listPresignedURLs(description string, key aws.Credentials, signedAt time.Time) (list []httpCredential) {
	for operation, method := range map[string]string{"GetObject": http.MethodGet, "PutObject": http.MethodPut} {
		for version, query := range map[string]string{"SigV4": r.presignV4(key, method, signedAt), "SigV2": presignV2(key, method, signedAt)} {
			list = append(list, httpCredential{
				name: fmt.Sprint(description, version, " URL for ", operation), presignedQuery: query,
				isAdmitted: func(selected route) bool { return description == "" && selected.name == operation },
			})
		}
	}
	return list
}

// listRevokedCredentials returns an access key and its grants, which the gateway accepted before the revocation.
func (r routeTester) listRevokedCredentials() []httpCredential {
	key := r.createKey("read", "write", "erase", "hold", "audit", "admin")
	list := append(r.listPresignedURLs("revoked ", key, time.Now()),
		httpCredential{name: "revoked access key", key: key, isAdmitted: refuseAll},
		httpCredential{name: "revoked temporary credentials", key: r.assumeRole(key, userID), isAdmitted: refuseAll})
	r.cluster.RunCLI("access-key", "revoke", key.AccessKeyID)
	harness.WaitUntil(r.t, "the gateway has the revocation", func() error {
		if status, _ := r.sendRequest(httpCredential{key: key}, route{method: http.MethodGet, target: "/"}); status != http.StatusForbidden {
			return fmt.Errorf("status = %d", status)
		}
		return nil
	})
	return list
}

func TestEveryCredentialAgainstEveryRoute(t *testing.T) {
	cluster, _ := startFromInit(t)
	upload := testutil.RequireValue(cluster.NewS3Client(0).CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(userID), Key: new(objectKey)}))
	r := routeTester{t, cluster, testutil.RequireValue(cluster.NewHTTPClient()), *upload.UploadId}
	defer r.httpClient.CloseIdleConnections()
	parent := aws.Credentials{AccessKeyID: cluster.AccessKey.ID, SecretAccessKey: cluster.AccessKey.Secret}
	routes := readRoutes(t)
	for _, list := range [][]httpCredential{
		r.listAccessKeyCredentials(), r.listTemporaryCredentials(parent), r.listPresignedURLs("", parent, time.Now()),
		r.listPresignedURLs("expired ", parent, time.Now().Add(-2*time.Hour)), r.listRevokedCredentials(),
	} {
		for _, credential := range list {
			for _, selected := range routes {
				status, body := r.sendRequest(credential, selected)
				isServed := status != http.StatusNotImplemented && status != http.StatusMethodNotAllowed
				if expected := credential.isAdmitted(selected); !isServed || isRefusal(selected, status, body) == expected {
					t.Errorf("%s on %v: status %d, expected admission = %t; body: %.300s", credential.name, selected, status, expected, body)
				}
			}
		}
	}
	requireNote(t, cluster, 0)
}
