package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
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

func newLeasedBackend(t *testing.T) *backend {
	b := &backend{keys: keycache.New(keycache.Config{
		KeyService: grantingKeyService{}, Plaintext: grantingKeyService{}, Capacity: 1000, SetReady: func(bool) {}, Logger: slog.New(slog.DiscardHandler),
	})}
	var running sync.WaitGroup
	running.Go(func() { b.keys.Run(t.Context()) })
	t.Cleanup(running.Wait)
	testutil.WaitUntil(t, time.Minute, "the lease is granted", func() bool { return b.keys.CheckLease() == nil })
	return b
}

func TestResultIsWithheldIfTheKeyIsRevokedAfterItsLastUse(t *testing.T) {
	b := newLeasedBackend(t)
	result, err := serveUser(t.Context(), b, "halina", func(*userRequest) (string, error) {
		b.keys.EvictErased([]string{"halina"})
		return "plaintext", nil
	})
	if result != "" || !errors.Is(err, wire.ErrErased) {
		t.Fatalf("result = %q with error %v, expected none with %v", result, err, wire.ErrErased)
	}
}

func TestDecryptedPieceIsWithheldAfterARevocation(t *testing.T) {
	b := newLeasedBackend(t)
	reader := &blobReader{request: testutil.RequireValue(b.openRequest(t.Context(), "halina")), unread: []byte("plaintext")}
	testutil.RequireValue(reader.peekPiece())
	b.keys.EvictErased([]string{"halina"})
	_, err := reader.peekPiece()
	testutil.RequireError(t, err, wire.ErrErased)
}
