package keywipe_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// plaintextUser writes objects whose names, metadata and bodies repeat a random marker.
type plaintextUser struct {
	id                   string
	name, metadata, body string
	// decodedName is used in listings and XML requests.
	decodedName string
}

func newPlaintextUser(id string) *plaintextUser {
	generateMarker := func() string { return strings.ToLower(rand.Text()[:patternBytes]) }
	return &plaintextUser{id: id, name: generateMarker(), metadata: generateMarker(), body: generateMarker(), decodedName: generateMarker()}
}

func (u *plaintextUser) getRequestMarkers() secrets {
	return secrets{"name": {[]byte(u.name)}, "metadata": {[]byte(u.metadata)}, "body": {[]byte(u.body)}}
}

func (u *plaintextUser) generateBody(size int) []byte {
	return bytes.Repeat([]byte(u.body), size/patternBytes+1)[:size]
}

// transferObjects makes each kind of request that carries a body or a name.
func (u *plaintextUser) transferObjects(t *testing.T, client harness.S3Client) {
	ctx := t.Context()
	requireSuccess := func(_ any, err error) {
		t.Helper()
		harness.RequireNoError(t, err)
	}
	key, metadata := "notes/"+u.name+" ż", map[string]string{"title": u.metadata}
	for _, size := range []int{50, 1000, 20_000, 60_000, 200_000, 2<<20 + 50} {
		requireSuccess(client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &u.id, Key: &key, Body: bytes.NewReader(u.generateBody(size)), Metadata: metadata, Tagging: new("album=" + u.metadata),
		}))
		requireSuccess(client.Get(ctx, u.id, key))
		requireSuccess(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &u.id, Key: &key}))
		requireSuccess(client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &u.id, Key: &key}))
		requireSuccess(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &u.id, Key: new(key + "2"), CopySource: new(url.PathEscape(u.id + "/" + key))}))
		requireSuccess(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: new(key + "2")}))
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &u.id, Key: &key, Body: bytes.NewReader(u.generateBody(size)), ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA=="),
		}, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		if harness.GetErrorCode(err) != "BadDigest" {
			t.Fatalf("write of %d bytes with a wrong MD5: error = %v, expected BadDigest", size, err)
		}
	}
	requireSuccess(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: &key}))
}

// decodeNames makes the requests that copy names to the heap.
func (u *plaintextUser) decodeNames(t *testing.T, client harness.S3Client) {
	ctx := t.Context()
	var objects []types.ObjectIdentifier
	for index := range 20 {
		objects = append(objects, types.ObjectIdentifier{Key: new(fmt.Sprintf("%s/%d/%s", u.decodedName, index%4, rand.Text()))})
		harness.RequireNoError(t, client.Put(ctx, u.id, *objects[index].Key, nil))
	}
	for _, delimiter := range []string{"", "/"} {
		pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{
			Bucket: &u.id, Prefix: new(u.decodedName + "/"), Delimiter: &delimiter, MaxKeys: new(int32(3)),
		})
		for pages.HasMorePages() {
			_, err := pages.NextPage(ctx)
			harness.RequireNoError(t, err)
		}
	}
	_, err := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &u.id, Delete: &types.Delete{Objects: objects[1:]}})
	harness.RequireNoError(t, err)
}

func TestGatewayKeepsNoPlaintext(t *testing.T) {
	// A preemption signal saves the vector registers, with whatever was last copied
	// through them. docs/threat-model.md states that limit; this test covers buffers.
	t.Setenv("GODEBUG", "asyncpreemptoff=1")
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	gateway, client := cluster.ListNodes(wire.RoleGateway)[0], cluster.NewS3Client(0)
	user := newPlaintextUser("user")
	cluster.CreateUsers(user.id)
	checkAbsent := func(markers secrets) error {
		if found := markers.scanMemory(t, gateway); len(found) > 0 {
			return fmt.Errorf("%s holds %q", gateway.Name, found)
		}
		return nil
	}

	user.decodeNames(t, client)
	cachedNames := secrets{"listed name": {[]byte(user.decodedName)}}
	if checkAbsent(cachedNames) == nil {
		t.Fatal("the scan does not find the names in the listing cache")
	}
	cluster.EraseUsers(user.id)
	harness.WaitUntil(t, "garbage collections have zeroed the listed names", func() error {
		response, err := http.Get(gateway.MetricsURL + "/debug/pprof/heap?gc=1")
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, response.Body.Close())
		return checkAbsent(cachedNames)
	})

	user = newPlaintextUser("second-user")
	cluster.CreateUsers(user.id)
	user.transferObjects(t, client)
	cluster.EraseUsers(user.id)
	harness.RequireNoError(t, checkAbsent(user.getRequestMarkers()))
}
