package cluster

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// AddRequestIdentity returns a context in which the key service and the controller apply request at most once.
func (c *Clients) AddRequestIdentity(ctx context.Context, request *model.AdminRequest) context.Context {
	// The offset is zero while the cluster's time is unknown. A positive one is ignored, because
	// the gateway's copy of that time lags when all clocks step forward.
	clockOffset, _ := c.Placement.GetClockOffset(c.Clock.Now())
	clockOffset = min(clockOffset, 0)
	identity := wire.RequestIdentity{
		ID: deriveRequestID(request), AccessKeyID: request.AccessKey.ID,
		RequestTime: wire.RequestTime{ReceivedAtMillis: request.ReceivedAt.Add(-clockOffset).UnixMilli(), SignedAtMillis: request.SignedAt.UnixMilli()},
	}
	if c.GetClusterVersion() >= wire.ClusterVersion5 {
		identity.SeenPosition = request.SeenPosition
	}
	if request.IdempotencyKey == "" {
		if !createsCredential(request) {
			identity.ContentID = identity.ID
		}
		rand.Read(identity.ID[:])
	}
	return wire.WithRequestIdentity(ctx, identity)
}

// createsCredential reports whether request generates an access key or a join token. Identical
// requests of that kind are independent and undo no other change, so none supersedes another.
func createsCredential(request *model.AdminRequest) bool {
	return request.Path == model.AdminPathPrefix+"access-keys" || request.Path == model.AdminPathPrefix+"tokens"
}

// deriveRequestID covers the path and the body, so that a reused idempotency key suppresses no other
// request. It is keyed, because both may hold user IDs and the result is logged.
func deriveRequestID(request *model.AdminRequest) wire.RequestID {
	digest := hmac.New(sha256.New, []byte("shredstore request ID v1 "+request.AccessKey.Secret))
	digest.Write(wire.AppendString(wire.AppendString(nil, request.IdempotencyKey), request.Path))
	digest.Write(request.Body)
	return wire.RequestID(digest.Sum(nil))
}
