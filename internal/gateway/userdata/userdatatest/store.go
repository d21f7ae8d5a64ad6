// Package userdatatest provides a userdata.Store with a key lease and without storage nodes.
package userdatatest

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// grantingKeyService knows every user, and always grants the lease.
type grantingKeyService struct{}

func (grantingKeyService) LookupKey(context.Context, string) (keyclient.KeyInfo, error) {
	return keyclient.KeyInfo{Key: keymem.UserKey{Key: keymem.GenerateKey()}, StorageID: wire.StorageID{1}}, nil
}

func (grantingKeyService) RenewLease(ctx context.Context, request keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	return keyapi.LeaseReply{Granted: true}, wait.Sleep(ctx, request.Wait)
}

func (grantingKeyService) ReleaseLease(context.Context, keyapi.Session) error { return nil }

func (grantingKeyService) DropUsers([]wire.StorageID) {}

func (grantingKeyService) DropAll() {}

// NewStore returns a store that holds a lease until the test ends, and that has a key for every user.
func NewStore(t *testing.T) *userdata.Store {
	store := new(userdata.Store)
	store.Initialize()
	store.KeyCache = keycache.New(keycache.Config{
		KeyService: grantingKeyService{}, Plaintext: grantingKeyService{}, Capacity: 1000, SetReady: func(bool) {}, Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	running.Go(func() { store.KeyCache.Run(t.Context()) })
	t.Cleanup(running.Wait)
	testutil.WaitUntil(t, time.Minute, "the lease is granted", func() bool { return store.KeyCache.CheckLease() == nil })
	return store
}

// OpenRuleRequest returns a request that has watcher but no storage nodes.
func OpenRuleRequest(ctx context.Context, t *testing.T, watcher *placement.Watcher) *userdata.Request {
	store := NewStore(t)
	store.Placement, store.Storage = watcher, storageclient.New(nil, watcher)
	request := testutil.RequireValue(store.OpenRequest(ctx, "halina"))
	t.Cleanup(request.Close)
	return request
}
