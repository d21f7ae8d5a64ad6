package s3api_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

// expiringBackend lets two days pass during the authentication of a request, after its expiry has been checked.
type expiringBackend struct {
	model.Backend
	offset atomic.Int64
}

func (b *expiringBackend) GetAccessKey(ctx context.Context, id string) (*wire.AccessKey, error) {
	b.offset.Store(int64(48 * time.Hour))
	return b.Backend.GetAccessKey(ctx, id)
}

func (*expiringBackend) ReadChanges(_ context.Context, query model.ChangeQuery) (model.ChangePage, error) {
	query.AddChange(&model.ObjectInfo{Key: "late"}, true)
	return model.ChangePage{}, nil
}

func (*expiringBackend) RunBatch(_ context.Context, input model.BatchInput) error {
	_, err := input.EncodeResponse(make([]model.BatchResult, len(input.Operations)))
	return err
}

func TestCredentialsThatExpireDuringARequestGrantOnlyItsUpload(t *testing.T) {
	backend, padding := new(expiringBackend), strings.Repeat(" ", 100<<10)
	server := startServer(t, func(config *s3api.Config) {
		backend.Backend, config.Backend = config.Backend, backend
		config.GetGrantTime = func() time.Time { return time.Now().Add(time.Duration(backend.offset.Load())) }
	})
	issuer := startServer(t)
	session := issuer.assumeRole(t, s3apitest.AccessKeyID, "user")
	send := func(method, target, body string) reply {
		backend.offset.Store(0)
		return server.sendCall(t, session.signCall(method, target, body, nil))
	}
	send("PUT", "/user/photo", padding).expectStatus(t, 200, "")
	send("PUT", "/user/note", "text").expectStatus(t, 200, "")
	for _, sent := range [][3]string{
		{"GET", "/user/note"}, {"GET", "/user/photo"}, {"HEAD", "/user/photo"}, {"GET", "/user/absent"}, {"GET", "/user?list-type=2"}, {"GET", "/user?changes="},
		{"DELETE", "/user/photo", padding[:60<<10]},
		{"POST", "/user?delete", "<Delete><Object><Key>photo</Key></Object></Delete>" + padding},
		{"POST", "/user?batch=", `{"operations": [{"type": "get", "key": "photo"}]}`},
	} {
		if actual := send(sent[0], sent[1], sent[2]); actual.status != 400 || actual.header.Get("ETag") != "" || sent[0] != "HEAD" && actual.findElement("Code") != "ExpiredToken" {
			t.Errorf("%s %s = %d %v %.200s, expected only ExpiredToken", sent[0], sent[1], actual.status, actual.header, actual.body)
		}
	}
}

// deletingBackend counts the deletions.
type deletingBackend struct {
	revokingBackend
	deletionCount atomic.Int64
}

func (b *deletingBackend) DeleteObject(context.Context, model.ObjectRef, model.Condition) (model.WriteResult, error) {
	b.deletionCount.Add(1)
	b.remainingCount.Store(0)
	return model.WriteResult{}, nil
}

func TestRevocationEndsARunningCopyAndDeletions(t *testing.T) {
	backend := new(deletingBackend)
	server := startServer(t, func(config *s3api.Config) { backend.Backend, config.Backend = config.Backend, backend })
	backend.remainingCount.Store(100)
	server.putObject(t, "/halina/photo", "photo", nil)
	server.sendCall(t, call{method: "POST", target: "/halina?delete", body: "<Delete>" + strings.Repeat("<Object><Key>photo</Key></Object>", 3) + "</Delete>"})
	if count := backend.deletionCount.Load(); count != 1 {
		t.Errorf("deletion count = %d, expected only the one before the revocation", count)
	}
	backend.remainingCount.Store(1)
	server.sendCall(t, call{method: "PUT", target: "/halina/copy", headers: headers{"x-amz-copy-source": "halina/photo"}}).expectStatus(t, 403, "InvalidAccessKeyId")
}

// erasedSourceBackend still has the objects of halina, as if a copy had read them just before her erasure.
type erasedSourceBackend struct{ model.Backend }

func (erasedSourceBackend) HeadBucket(_ context.Context, bucket string) error {
	if bucket == "halina" {
		return wire.ErrErased
	}
	return nil
}

func (b erasedSourceBackend) PutObject(ctx context.Context, input model.PutInput) (model.WriteResult, error) {
	if supervisor := longwrite.FromContext(ctx); supervisor != nil {
		return model.WriteResult{}, supervisor.Confirm("")
	}
	return b.Backend.PutObject(ctx, input)
}

func TestCopyIsNotCommittedAfterTheErasureOfItsSource(t *testing.T) {
	server := startServer(t, func(config *s3api.Config) { config.Backend = erasedSourceBackend{config.Backend} })
	server.putObject(t, "/halina/photo", "photo", nil)
	server.sendCall(t, call{method: "PUT", target: "/marek/copy", headers: headers{"x-amz-copy-source": "halina/photo"}}).expectStatus(t, 410, "")
}
