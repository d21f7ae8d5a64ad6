package gateway_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func (t *bucketTest) getAdminKey() aws.Credentials {
	return aws.Credentials{AccessKeyID: t.cluster.AccessKey.ID, SecretAccessKey: t.cluster.AccessKey.Secret}
}

type presignedResponse struct {
	StatusCode int
	Header     http.Header
}

// sendPresigned sends a request from appOrigin to the second gateway, with a SigV4 URL for target.
func (t *bucketTest) sendPresigned(key aws.Credentials, method, target string) (presignedResponse, string) {
	t.Helper()
	request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), method, t.cluster.ListEndpoints()[1]+target+"&X-Amz-Expires=60", nil))
	signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), key, request, "UNSIGNED-PAYLOAD", "s3", client.DefaultRegion, time.Now())
	harness.RequireNoError(t, err)
	request.URL = testutil.RequireValue(url.Parse(signed))
	request.Header.Set("Origin", appOrigin)
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	return presignedResponse{response.StatusCode, response.Header}, string(testutil.RequireValue(io.ReadAll(response.Body)))
}

func testFeedDescribesObjectsAsHeadDoes(t *bucketTest) {
	const name = "notes/\"quoted\" \\ \t żółw\x01"
	ctx, device := t.Context(), &harness.Device{UserID: *t.bucket}
	t.requireSuccess(t.gateways[0].PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: t.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	metadata := map[string]string{"title": `żółw "1"`, "album": ""}
	for _, size := range []int{0, 1 << 20} {
		t.requireSuccess(t.gateways[0].PutObject(ctx, &s3.PutObjectInput{
			Bucket: t.bucket, Key: new(name), Body: strings.NewReader(strings.Repeat("x", size)), ContentType: new("text/markdown"), Metadata: metadata,
		}))
		head := testutil.RequireValue(t.gateways[0].HeadObject(ctx, &s3.HeadObjectInput{Bucket: t.bucket, Key: new(name)}))
		changes := testutil.RequireValue(device.Synchronize(ctx, t.cluster.Client))
		changes[0].LastModified = changes[0].LastModified.Truncate(time.Second)
		expected := client.Change{
			Key: name, Type: client.ChangePut, ETag: *head.ETag, Size: int64(size), LastModified: *head.LastModified, VersionID: *head.VersionId,
			ContentType: "text/markdown", Metadata: metadata,
		}
		if !reflect.DeepEqual(changes, []client.Change{expected}) {
			t.Errorf("changes = %+v, expected %+v", changes, expected)
		}
	}
	marker := testutil.RequireValue(t.gateways[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: t.bucket, Key: new(name)}))
	expected := []client.Change{{Key: name, Type: client.ChangeDelete, VersionID: *marker.VersionId}}
	if changes := testutil.RequireValue(device.Synchronize(ctx, t.cluster.Client)); !reflect.DeepEqual(changes, expected) {
		t.Errorf("changes = %+v, expected %+v", changes, expected)
	}
	if page := testutil.RequireValue(t.cluster.Client.ListChanges(ctx, *t.bucket, client.ChangesRequest{})); len(page.Changes) > 0 {
		t.Errorf("the first page has %+v, expected no deleted object", page.Changes)
	}
}

// Between any two pages, objects are written and deleted on both sides of the cursor.
func testFeedSkipsNoChangeBetweenPages(t *bucketTest) {
	const objectCount = 1200
	ctx, expected := t.Context(), map[string]bool{}
	formatName := func(index int) string { return fmt.Sprintf("%d/%d", index%2, index) }
	t.runConcurrently(objectCount, func(index int) error { return t.gateways[0].Put(ctx, *t.bucket, formatName(index), nil) })
	for index := 1; index < objectCount; index += 2 {
		expected[formatName(index)] = true
	}
	actual, request := map[string]bool{}, client.ChangesRequest{Prefix: "1/", MaxKeys: 50}
	for pageIndex, hasMore := 0, true; hasMore; pageIndex++ {
		page := testutil.RequireValue(t.cluster.Client.ListChanges(ctx, *t.bucket, request))
		for _, change := range page.Changes {
			if actual[change.Key] = true; change.Type == client.ChangeDelete {
				delete(actual, change.Key)
			}
		}
		if request.Cursor, hasMore = page.Cursor, page.HasMore; !hasMore || pageIndex >= 20 {
			continue
		}
		deleted, added := formatName(2*pageIndex+1), formatName(objectCount+2*pageIndex+1)
		t.requireSuccess(t.gateways[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: t.bucket, Key: &deleted}))
		harness.RequireNoError(t, t.gateways[0].Put(ctx, *t.bucket, added, nil))
		delete(expected, deleted)
		expected[added] = true
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the feed has given %d objects, which differ from the %d expected", len(actual), len(expected))
	}
}

func testClientFollowsChangesUntilTheErasure(t *bucketTest) {
	ctx, remainingNames := t.Context(), []string{"a", "b", "c"}
	harness.RequireNoError(t, t.gateways[0].Put(ctx, *t.bucket, remainingNames[0], nil))
	err := t.cluster.Client.FollowChanges(ctx, *t.bucket, client.ChangesRequest{}, func(page client.ChangesPage) error {
		if len(page.Changes) != 1 || page.Changes[0].Key != remainingNames[0] {
			return fmt.Errorf("changes = %+v, expected %s", page.Changes, remainingNames[0])
		}
		if remainingNames = remainingNames[1:]; len(remainingNames) == 0 {
			return getError(t.cluster.Client.RequestErasures(ctx, *t.bucket))
		}
		return t.gateways[0].Put(ctx, *t.bucket, remainingNames[0], nil)
	})
	if !errors.Is(err, client.ErrErased) || len(remainingNames) > 0 {
		t.Errorf("FollowChanges = %v before %q, expected ErrErased after all names", err, remainingNames)
	}
}

func testFeedRefusesBadParameters(t *bucketTest) {
	ctx, api := t.Context(), t.cluster.Client
	cursor := testutil.RequireValue(api.ListChanges(ctx, *t.bucket, client.ChangesRequest{Prefix: "notes/"})).Cursor
	otherCursor := testutil.RequireValue(api.ListChanges(ctx, *newBucketTest(t.TB, t.cluster).bucket, client.ChangesRequest{})).Cursor
	for query, expectedStatus := range map[string]int{
		"cursor=" + cursor + "&prefix=notes/2024/": http.StatusOK, "cursor=&max-keys=5000&wait=0s": http.StatusOK,
		"cursor=" + cursor: http.StatusBadRequest, "cursor=" + cursor + "&prefix=photo/": http.StatusBadRequest,
		"cursor=" + otherCursor: http.StatusBadRequest, "cursor=" + cursor[:40] + "&prefix=notes/": http.StatusBadRequest, "cursor=%21": http.StatusBadRequest,
		"max-keys=0": http.StatusBadRequest, "max-keys=x": http.StatusBadRequest, "wait=30": http.StatusBadRequest, "wait=-1s": http.StatusBadRequest,
		"delimiter=/": http.StatusNotImplemented,
	} {
		if response, body := t.sendPresigned(t.getAdminKey(), http.MethodGet, "/"+*t.bucket+"?changes=&"+query); response.StatusCode != expectedStatus {
			t.Errorf("%s: status = %d with %s, expected %d", query, response.StatusCode, body, expectedStatus)
		}
	}
	if _, err := api.ListChanges(ctx, "absent-user", client.ChangesRequest{}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the feed of an absent user fails with %v, expected ErrNotFound", err)
	}
}

// assumePolicy returns temporary credentials that allow actions on the prefix notes/.
func (t *bucketTest) assumePolicy(actions string) aws.Credentials {
	arn := temporary.ResourcePrefix + *t.bucket
	return t.assumeStatements(fmt.Sprintf(`{"Effect": "Allow", "Action": [%s], "Resource": ["%s", "%s/notes/*"]}`, actions, arn, arn))
}

func (t *bucketTest) assumeStatements(statements ...string) aws.Credentials {
	policy := `{"Statement": [` + strings.Join(statements, ",") + `]}`
	_, body := t.sendPresigned(t.getAdminKey(), http.MethodPost, "/?Action=AssumeRole&Policy="+url.QueryEscape(policy))
	getElement := func(name string) string {
		_, rest, _ := strings.Cut(body, "<"+name+">")
		text, _, _ := strings.Cut(rest, "<")
		return text
	}
	return aws.Credentials{AccessKeyID: getElement("AccessKeyId"), SecretAccessKey: getElement("SecretAccessKey"), SessionToken: getElement("SessionToken")}
}

// The key "notes/a" is readable, and is also a prefix of a key that may only be listed.
func testEachPrefixHasItsOwnActions(t *bucketTest) {
	for _, name := range []string{"notes/a", "notes/ab", "photos/b"} {
		t.requireSuccess(t.gateways[0].PutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: &name, Metadata: map[string]string{"title": "sea"}}))
	}
	allow := func(action, resource string) string {
		return fmt.Sprintf(`{"Effect": "Allow", "Action": "s3:%s", "Resource": "%s%s%s"}`, action, temporary.ResourcePrefix, *t.bucket, resource)
	}
	key := t.assumeStatements(allow("GetObject", "/photos/*"), allow("GetObject", "/notes/a"), allow("PutObject", "/notes/*"), allow("ListBucket", ""))
	for request, expected := range map[string]int{
		"GET /photos/b": 200, "PUT /photos/c": 403, "PUT /notes/c": 200, "GET /notes/ab": 403, "DELETE /notes/a": 403,
		"GET ?prefix=photos/": 200, "GET ?prefix=notes/": 200, "GET ?prefix=": 403,
	} {
		method, target, _ := strings.Cut(request, " ")
		if !strings.Contains(target, "?") {
			target += "?"
		}
		if response, _ := t.sendPresigned(key, method, "/"+*t.bucket+target); response.StatusCode != expected {
			t.Errorf("%s: status = %d, expected %d", request, response.StatusCode, expected)
		}
	}
	_, body := t.sendPresigned(key, http.MethodGet, "/"+*t.bucket+"?changes=&prefix=notes/a")
	if strings.Count(body, `"key"`) != 2 || strings.Count(body, "sea") != 1 {
		t.Errorf("changes = %s, expected two keys and the title of one", body)
	}
}

func testFeedStaysWithinTemporaryCredentials(t *bucketTest) {
	t.requireSuccess(t.gateways[0].PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: t.bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{appOrigin}, AllowedMethods: []string{http.MethodGet}}},
	}}))
	for _, name := range []string{"notes/a", "photos/b"} {
		t.requireSuccess(t.gateways[0].PutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: &name, Metadata: map[string]string{"title": "sea"}}))
	}
	target := "/" + *t.bucket + "?changes=&prefix="
	for actions, expectedTitle := range map[string]string{`"s3:ListBucket"`: "", `"s3:ListBucket", "s3:GetObject"`: "sea"} {
		key := t.assumePolicy(actions)
		response, body := t.sendPresigned(key, http.MethodGet, target+"notes/")
		var page client.ChangesPage
		if json.Unmarshal([]byte(body), &page) != nil || len(page.Changes) != 1 || page.Changes[0].Metadata["title"] != expectedTitle {
			t.Errorf("%s: page = %s, expected notes/a with the title %q", actions, body, expectedTitle)
		}
		if origin := response.Header.Get("Access-Control-Allow-Origin"); origin != appOrigin {
			t.Errorf("%s: allowed origin = %q, expected %s", actions, origin, appOrigin)
		}
		if response, _ := t.sendPresigned(key, http.MethodGet, target); response.StatusCode != http.StatusForbidden {
			t.Errorf("%s: status without a prefix = %d, expected 403", actions, response.StatusCode)
		}
	}
	if response, body := t.sendPresigned(t.assumePolicy(`"s3:GetObject"`), http.MethodGet, target+"notes/"); !strings.Contains(body, "AccessDenied") {
		t.Errorf("status without s3:ListBucket = %d with %s, expected AccessDenied", response.StatusCode, body)
	}
}
