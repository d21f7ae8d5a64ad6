package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// timeLifecycle writes versionCount versions of 1 KiB, two for each key.
func timeLifecycle(b *testing.B, t *bucketTest, versionCount int) {
	ctx, body := b.Context(), generateBody(1<<10)
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	t.runConcurrently(versionCount, func(index int) error {
		return t.gateways[index%2].Put(ctx, *t.bucket, fmt.Sprint(index%(versionCount/2)), body)
	})
	getUsage := func() { t.requireSuccess(t.cluster.Client.GetUsage(ctx, *t.bucket)) }
	timeOperation(b, "first-usage", 1, getUsage)
	timeOperation(b, "later-usage", 10, getUsage)
	rule := newPrefixRule("", &types.LifecycleExpiration{Days: new(int32(30))})
	rule.NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7))}
	timeOperation(b, "rule-for-all", 1, func() { t.setRules(rule) })
	timeOperation(b, "same-rule", 1, func() { t.setRules(rule) })
	timeOperation(b, "delete-rules", 1, t.deleteRules)
	rule.Filter = &types.LifecycleRuleFilter{Tag: &trashTag}
	timeOperation(b, "tag-rule", 1, func() { t.setRules(rule) })
}

func (t *bucketTest) sendExpectingStatus(request *http.Request, expectedStatus int) {
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("response = %d %s, %v, expected status %d", response.StatusCode, text, err, expectedStatus)
	}
}

func timeDirectAccess(b *testing.B, t *bucketTest, size int) {
	ctx, key, count := b.Context(), new("object"), min(100, 2+(40<<20)/size)
	form, err := s3.NewPresignClient(t.gateways[0].Client).PresignPostObject(ctx, &s3.PutObjectInput{Bucket: t.bucket, Key: key})
	harness.RequireNoError(b, err)
	var body bytes.Buffer
	parts := multipart.NewWriter(&body)
	for name, value := range form.Values {
		harness.RequireNoError(b, parts.WriteField(name, value))
	}
	content := generateBody(size)
	harness.RequireNoError(b, parts.WriteField("file", string(content)))
	harness.RequireNoError(b, parts.Close())
	timeOperation(b, "put", count, func() { harness.RequireNoError(b, t.gateways[0].Put(ctx, *t.bucket, *key, content)) })
	timeOperation(b, "post", count, func() {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, form.URL, bytes.NewReader(body.Bytes()))
		harness.RequireNoError(b, err)
		request.Header.Set("Content-Type", parts.FormDataContentType())
		t.sendExpectingStatus(request, http.StatusNoContent)
	})
	timeOperation(b, "attributes", 100, func() {
		t.requireSuccess(t.gateways[0].GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{Bucket: t.bucket, Key: key, ObjectAttributes: types.ObjectAttributes("").Values()}))
	})
	signer, parameters := sigv4.NewSigner(t.cluster.AccessKey.ID, t.cluster.AccessKey.Secret, "us-east-1"), "Action=AssumeRole&RoleArn=arn:aws:s3:::"+*t.bucket
	timeOperation(b, "assume-role", 100, func() {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.cluster.ListNodes(wire.RoleGateway)[0].S3URL, strings.NewReader(parameters))
		harness.RequireNoError(b, err)
		signer.SignHTTP(request, sigv4.HashPayload([]byte(parameters)), time.Now())
		t.sendExpectingStatus(request, http.StatusOK)
	})
}

// BenchmarkDefaultRules times the background pass over users who have 10 objects each, one
// of which the rule selects. Run it with -benchtime=1x.
func BenchmarkDefaultRules(b *testing.B) {
	for _, userCount := range []int{10, 20_000} {
		b.Run(fmt.Sprint("users=", userCount), func(b *testing.B) {
			t := newBucketTest(b, harness.Start(b, harness.Options{}))
			users := make([]string, userCount)
			for index := range users {
				users[index] = fmt.Sprint("user-", index)
			}
			t.cluster.CreateUsers(users...)
			t.runConcurrently(10*userCount, func(index int) error {
				return t.gateways[index%2].Put(b.Context(), users[index/10], fmt.Sprint(index%10), nil)
			})
			timeOperation(b, "pass", 1, func() {
				t.requireSuccess(t.cluster.Client.SetBucketDefaults(b.Context(), []byte(`{"Rules": [{"Status": "Enabled", "Prefix": "0", "Expiration": {"Days": 30}}]}`)))
				harness.WaitUntil(b, "the first pass has ended", func() error {
					policy, err := t.cluster.Client.UpdatePolicy(b.Context(), map[string]int64{})
					if sweep := policy.BucketDefaults.Sweep; sweep.ClaimedUntil != sweep.RestartAt {
						return fmt.Errorf("sweep = %+v", sweep)
					}
					return err
				})
			})
		})
	}
}
