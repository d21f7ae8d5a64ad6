package keywipe_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// plaintextUser writes objects whose names, metadata and bodies repeat a random marker.
type plaintextUser struct {
	id                   string
	name, metadata, body string
	// refusedBody is sent and never returned.
	refusedBody string
	// decodedName is used in listings and XML requests.
	decodedName string
}

func newPlaintextUser(id string) *plaintextUser {
	// A marker has 26 bytes, more than the 16 of a register that a function spills to its stack.
	generateMarker := func() string { return strings.ToLower(rand.Text()) }
	return &plaintextUser{id: id, name: generateMarker(), metadata: generateMarker(), body: generateMarker(), refusedBody: generateMarker(), decodedName: generateMarker()}
}

func repeatMarker(marker string, size int) *bytes.Reader {
	return bytes.NewReader(bytes.Repeat([]byte(marker), size/len(marker)+1)[:size])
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
			Bucket: &u.id, Key: &key, Body: repeatMarker(u.body, size), Metadata: metadata, Tagging: new("album=" + u.metadata),
		}))
		requireSuccess(client.Get(ctx, u.id, key))
		requireSuccess(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &u.id, Key: &key}))
		requireSuccess(client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &u.id, Key: &key}))
		requireSuccess(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &u.id, Key: new(key + "2"), CopySource: new(url.PathEscape(u.id + "/" + key))}))
		requireSuccess(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: new(key + "2")}))
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &u.id, Key: &key, Body: repeatMarker(u.refusedBody, size), ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA=="),
		}, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		if harness.GetErrorCode(err) != "BadDigest" {
			t.Fatalf("write of %d bytes with a wrong MD5: error = %v, expected BadDigest", size, err)
		}
	}
	requireSuccess(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: &key}))
}

// followChanges reads a deleted and an existing object from the change feed, and passes over them with a prefix.
func (u *plaintextUser) followChanges(t *testing.T, cluster *harness.Cluster) {
	ctx, gateway, key := t.Context(), cluster.NewS3Client(0), "synced/"+u.name
	devices := []*harness.Device{{UserID: u.id}, {UserID: u.id}}
	devices[1].Request.Prefix = u.name
	synchronize := func(expectedCount int) {
		for index, device := range devices {
			if changes, err := device.Synchronize(ctx, cluster.Client); err != nil || index == 0 && len(changes) != expectedCount {
				t.Fatalf("the feed has %d changes with error %v, expected %d", len(changes), err, expectedCount)
			}
		}
	}
	synchronize(0)
	_, err := gateway.PutObject(ctx, &s3.PutObjectInput{Bucket: &u.id, Key: &key, Body: repeatMarker(u.body, 1000), Metadata: map[string]string{"title": u.metadata}})
	harness.RequireNoError(t, err)
	synchronize(1)
	_, err = gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: &key})
	harness.RequireNoError(t, err)
	synchronize(1)
}

// runBatches puts, renames and gets an object, and repeats each batch so that its response comes from the record of its token.
func (u *plaintextUser) runBatches(t *testing.T, cluster *harness.Cluster) {
	key, body := "batch/"+u.decodedName, bytes.Repeat([]byte(u.body), 100)
	for index, operations := range [][]client.BatchOperation{
		{{Type: client.BatchPut, Key: key, Body: body}},
		{{Type: client.BatchGet, Key: key}, {Type: client.BatchRename, Source: key, Key: key + "/moved"}},
		{{Type: client.BatchGet, Key: key}, {Type: client.BatchGet, Key: key + "/moved"}},
	} {
		for range 2 {
			_, err := cluster.Client.RunBatch(t.Context(), u.id, client.BatchRequest{Operations: operations, IdempotencyToken: fmt.Sprint(index)})
			harness.RequireNoError(t, err)
		}
	}
}

// renameObject moves an object between two names that have the marker.
func (u *plaintextUser) renameObject(t *testing.T, gateway harness.S3Client) {
	source, key := "renamed/"+u.name, "trash/"+u.name
	harness.RequireNoError(t, gateway.Put(t.Context(), u.id, source, []byte(u.body)))
	_, err := gateway.RenameObject(t.Context(), &s3.RenameObjectInput{Bucket: &u.id, Key: &key, RenameSource: new(url.QueryEscape(source))})
	harness.RequireNoError(t, err)
}

// exchangeMessages makes each KMS call, with the body as the message, and returns the data key.
func (u *plaintextUser) exchangeMessages(t *testing.T, cluster *harness.Cluster) (dataKey []byte) {
	dataKey, encryptedKey, keyErr := cluster.Client.GenerateDataKey(t.Context(), u.id, 32, nil)
	message, err := cluster.Client.Encrypt(t.Context(), u.id, bytes.Repeat([]byte(u.body), 100), nil)
	harness.RequireNoError(t, errors.Join(keyErr, err))
	for _, ciphertext := range [][]byte{encryptedKey, message} {
		_, err := cluster.Client.Decrypt(t.Context(), u.id, ciphertext, nil)
		harness.RequireNoError(t, err)
	}
	return dataKey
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

// startGateway turns preemption signals off, because they save the vector registers with
// whatever was last copied through them. docs/design/threat-model.md states that limit.
func startGateway(t *testing.T, isHTTPS bool) (*harness.Cluster, *harness.Node, *plaintextUser) {
	t.Setenv("GODEBUG", "asyncpreemptoff=1")
	cluster, user := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, HTTPS: isHTTPS, ExtraArguments: smallCacheArguments}), newPlaintextUser("user")
	cluster.CreateUsers(user.id)
	return cluster, cluster.ListNodes(wire.RoleGateway)[0], user
}

func (s secrets) checkAbsent(t *testing.T, node *harness.Node) error {
	if found := s.scanMemory(t, node); len(found) > 0 {
		return fmt.Errorf("%s holds %q", node.Name, found)
	}
	return nil
}

func TestGatewayKeepsNoPlaintext(t *testing.T) {
	for name, isHTTPS := range map[string]bool{"HTTP": false, "HTTPS": true} {
		t.Run(name, func(t *testing.T) {
			cluster, gateway, user := startGateway(t, isHTTPS)
			user.transferObjects(t, cluster.NewS3Client(0))
			if !isHTTPS { // The feed sends names, which may stay in a send buffer of crypto/tls too.
				user.followChanges(t, cluster)
			}
			user.renameObject(t, cluster.NewS3Client(0))
			// The refused writes are traced, so the scan covers the traces too.
			dataKey := user.exchangeMessages(t, cluster)
			cluster.EraseUsers(user.id)
			markers := secrets{"name": {[]byte(user.name)}, "refused body": {[]byte(user.refusedBody)}}
			// These are in responses too, and so may be in a send buffer that crypto/tls has outgrown.
			if !isHTTPS {
				markers["metadata"], markers["body"] = [][]byte{[]byte(user.metadata)}, [][]byte{[]byte(user.body)}
				markers["data key"] = [][]byte{dataKey, base64.StdEncoding.AppendEncode(nil, dataKey)}
				markers["message in base64"] = [][]byte{base64.StdEncoding.AppendEncode(nil, []byte(user.body[:24]))}
			}
			harness.RequireNoError(t, markers.checkAbsent(t, gateway))
		})
	}
}

func TestCollectionZeroesListedNames(t *testing.T) {
	cluster, gateway, user := startGateway(t, false)
	user.decodeNames(t, cluster.NewS3Client(0))
	user.runBatches(t, cluster)
	markers := secrets{"listed name": {[]byte(user.decodedName)}}
	markers["body of a batch"] = [][]byte{[]byte(user.body), base64.StdEncoding.AppendEncode(nil, []byte(user.body[:24]))}
	if markers.checkAbsent(t, gateway) == nil {
		t.Fatal("the scan does not find the names in the listing cache")
	}
	cluster.EraseUsers(user.id)
	markers.waitUntilCollected(t, gateway)
}
