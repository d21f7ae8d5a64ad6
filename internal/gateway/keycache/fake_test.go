package keycache

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// fixture is a running Cache and its key service, in which every user exists. It
// needs a synctest bubble.
type fixture struct {
	t     *testing.T
	cache *Cache
	stop  func()
	// suspendedNanos is time that passed on the boot clock but fired no timer.
	suspendedNanos atomic.Int64
	isReady        atomic.Bool
	feedChanged    chan struct{}

	mutex sync.Mutex
	state serviceState
}

type serviceState struct {
	// feed[i] has position i+2.
	feed        []wire.StorageID
	confirmed   keyapi.FeedPosition
	lookupCount int
	isReleased  bool
	// droppedUsers and dropAllCount record the calls of the PlaintextCache.
	droppedUsers []wire.StorageID
	dropAllCount int

	// lookupDelay and renewalDelay hold a reply back after it has been computed.
	lookupDelay, renewalDelay time.Duration
	losesReplies              bool
	withholdsGrant            bool
	withholdsKeys             bool
	resetsFeed                bool
}

func runWithCache(t *testing.T, capacity int, test func(*fixture)) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		f, start := &fixture{t: t, feedChanged: make(chan struct{}, 1)}, time.Now()
		f.cache = New(Config{
			KeyService: f, Plaintext: f, Capacity: capacity, SetReady: f.isReady.Store, Logger: slog.New(slog.DiscardHandler),
			ReadClock: func() time.Duration { return time.Since(start) + time.Duration(f.suspendedNanos.Load()) },
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.cache.Run(ctx) })
		f.stop = func() {
			cancel()
			running.Wait()
		}
		defer f.stop()
		synctest.Wait()
		test(f)
	})
}

func getStorageID(userID string) wire.StorageID {
	digest := sha256.Sum256([]byte(userID))
	return wire.StorageID(digest[:])
}

func newUserKey(userID string) keymem.UserKey {
	material := sha256.Sum256([]byte("key of " + userID))
	return keymem.UserKey{Key: keymem.ImportKey(material[:])}
}

func (f *fixture) updateState(update func(*serviceState)) serviceState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(&f.state)
	return f.state
}

func (f *fixture) getState() serviceState { return f.updateState(func(*serviceState) {}) }

func (s serviceState) getPosition() keyapi.FeedPosition { return keyapi.FeedPosition(len(s.feed) + 1) }

func (f *fixture) eraseUser(userID string) {
	f.updateState(func(s *serviceState) { s.feed = append(s.feed, getStorageID(userID)) })
	select {
	case f.feedChanged <- struct{}{}:
	default:
	}
}

func (f *fixture) isConfirmed(userID string) bool {
	state := f.getState()
	return slices.Contains(state.feed[:state.confirmed-1], getStorageID(userID))
}

func (f *fixture) openHandle(userID string, expected error) *Handle {
	f.t.Helper()
	handle := new(Handle)
	f.expectError("OpenHandle", f.cache.OpenHandle(f.t.Context(), userID, handle), expected)
	return handle
}

func (f *fixture) expectError(operation string, actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Errorf("%s: error = %v, expected %v", operation, actual, expected)
	}
}

func (f *fixture) expectKeyCount(expected uint64) {
	f.t.Helper()
	if actual := f.cache.GetStatistics().KeyCount; actual != expected {
		f.t.Errorf("KeyCount = %d, expected %d", actual, expected)
	}
}

func (f *fixture) LookupKey(_ context.Context, userID string) (keyclient.KeyInfo, error) {
	state := f.updateState(func(s *serviceState) { s.lookupCount++ })
	time.Sleep(state.lookupDelay)
	if state.withholdsKeys {
		return keyclient.KeyInfo{}, wire.ErrUnavailable
	}
	if slices.Contains(state.feed, getStorageID(userID)) {
		return keyclient.KeyInfo{}, wire.ErrErased
	}
	return keyclient.KeyInfo{Key: newUserKey(userID), StorageID: getStorageID(userID), Position: state.getPosition()}, nil
}

func (f *fixture) RenewLease(ctx context.Context, request keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	if f.updateState(func(s *serviceState) { s.confirmed = request.Confirmed }).getPosition() == request.Confirmed {
		select {
		case <-f.feedChanged:
		case <-time.After(max(request.Wait, time.Millisecond)):
		case <-ctx.Done():
		}
	}
	state := f.getState()
	if wait.Sleep(ctx, state.renewalDelay) != nil || state.losesReplies {
		return keyapi.LeaseReply{}, wire.ErrUnavailable
	}
	reply := keyapi.LeaseReply{
		Reset:    request.Confirmed == 0 || state.resetsFeed && request.Confirmed < state.getPosition(),
		Position: state.getPosition(), Granted: !state.withholdsGrant, AccessKeyVersion: 1,
	}
	if !reply.Reset {
		reply.Revoked = state.feed[request.Confirmed-1:]
	}
	if request.AccessKeyVersion == 0 {
		reply.AccessKeys = []wire.AccessKey{{ID: "valid"}}
	}
	return reply, nil
}

func (f *fixture) ReleaseLease(context.Context, keyapi.Session) error {
	f.expectKeyCount(0)
	f.updateState(func(s *serviceState) { s.isReleased = true })
	return nil
}

func (f *fixture) DropUsers(users []wire.StorageID) {
	f.updateState(func(s *serviceState) { s.droppedUsers = append(s.droppedUsers, users...) })
}

func (f *fixture) DropAll() { f.updateState(func(s *serviceState) { s.dropAllCount++ }) }
