package keycache

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

const shardCount = 64

// ErrNoLease means that the gateway may not use cached keys or credentials.
var ErrNoLease = fmt.Errorf("gateway has no valid key lease: %w", wire.ErrUnavailable)

// errRestricted ends the handles of a user who is closed or suspended. It is transient,
// because their writes may have committed, and the request may have been cancelled since.
var errRestricted = fmt.Errorf("user was closed or suspended during the request: %w", wire.ErrUnavailable)

// KeyService is the part of *keyclient.Client that a Cache uses.
type KeyService interface {
	LookupKey(ctx context.Context, userID string) (keyclient.KeyInfo, error)
	RenewLease(ctx context.Context, request keyapi.LeaseRequest) (keyapi.LeaseReply, error)
	ReleaseLease(ctx context.Context, session keyapi.Session) error
}

// PlaintextCache holds data that was decrypted with cached keys. Its methods are
// called after the affected handles have ended and before the key service
// learns of that, and must not block.
type PlaintextCache interface {
	DropUsers(users []wire.StorageID)
	DropAll()
}

// Config configures a Cache.
type Config struct {
	KeyService   KeyService
	LeaseSession keyapi.Session
	Plaintext    PlaintextCache
	// Capacity is the number of keys to hold.
	Capacity int
	// ReadClock returns the time on a clock that also runs during a suspend. Nil
	// selects CLOCK_BOOTTIME.
	ReadClock func() time.Duration
	// SetReady is told when the lease is acquired and lost.
	SetReady func(bool)
	Logger   *slog.Logger
}

// Cache is safe for concurrent use. It serves keys only while Run is running.
type Cache struct {
	config      Config
	seed        maphash.Seed
	lease       lease
	revocations revocationLog
	erased      erasedSet
	failures    lookupFailures
	lookupCount atomic.Uint64
	shards      [shardCount]shard
}

// Statistics describes a Cache. All fields but KeyCount are cumulative. MissCount counts lookups.
type Statistics struct {
	KeyCount, HitCount, MissCount uint64
}

// New returns an empty cache without a lease.
func New(config Config) *Cache {
	if config.ReadClock == nil {
		config.ReadClock = (*clock.Clock)(nil).EstimateBootTime
	}
	cache := &Cache{config: config, seed: maphash.MakeSeed(), erased: erasedSet{salt: rand.Text()}}
	cache.revocations.reset(0)
	for index := range cache.shards {
		cache.shards[index].initialize((config.Capacity + shardCount - 1) / shardCount)
	}
	return cache
}

type backgroundKey struct{}

// MarkBackground returns a context for work that no client asked for. A client's first request
// still looks up a key that such work has cached, and so sees an erasure that was just acknowledged.
func MarkBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

func isBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

// OpenHandle attaches handle, which must not be open, to the key of userID.
// It fails with wire.ErrNotFound for an unknown user and wire.ErrErased for an
// erased one.
func (c *Cache) OpenHandle(ctx context.Context, userID string, handle *Handle) error {
	if len(userID) > keyapi.MaxUserIDBytes {
		return fmt.Errorf("user ID has %d bytes, limit is %d: %w", len(userID), keyapi.MaxUserIDBytes, wire.ErrInvalid)
	}
	user := c.hashUserID(userID)
	*handle = Handle{cache: c, shard: c.getShard(user)}
	if handle.shard.attachCached(ctx, user, handle) {
		return nil
	}
	defer handle.shard.finishLoad(handle)
	if err := steps.RequireBlocking(ctx); err != nil {
		return err
	}
	return c.loadKey(ctx, user, handle)
}

// loadKey fetches a key from the key service and attaches handle to it.
func (c *Cache) loadKey(ctx context.Context, user hashedUserID, handle *Handle) error {
	for digest := c.erased.computeDigest(user.id); ; {
		if err := c.CheckLease(); err != nil {
			return err
		}
		startedAt := c.config.ReadClock()
		if c.erased.hasUser(digest, startedAt) {
			return wire.ErrErased
		}
		c.lookupCount.Add(1)
		info, err := c.config.KeyService.LookupKey(ctx, user.id)
		if errors.Is(err, wire.ErrErased) {
			c.erased.addUser(digest, startedAt)
		} else if wire.IsTransient(err) && ctx.Err() == nil {
			c.recordLookupFailure(user)
		}
		if err != nil {
			return err
		}
		c.recordLookupSuccess()
		if admitted, err := c.admitKey(ctx, user, info, handle); admitted || err != nil {
			return err
		}
	}
}

// admitKey caches a key, or destroys it if a revocation may have overtaken it. The
// checks run under the shard's lock, and a revocation or lease expiry is
// published before it sweeps the shards, so one of the two sees the other.
func (c *Cache) admitKey(ctx context.Context, user hashedUserID, info keyclient.KeyInfo, handle *Handle) (admitted bool, err error) {
	handle.shard.mutex.Lock()
	defer handle.shard.mutex.Unlock()
	revoked, isCurrent := c.revocations.findSince(info.Position, info.StorageID)
	switch {
	case revoked || handle.err != nil:
		info.Key.Destroy()
		return false, wire.ErrErased
	case !isCurrent || !c.hasLease():
		info.Key.Destroy()
		return false, nil
	}
	err = handle.shard.insertLocked(user, info, handle, isBackground(ctx))
	return err == nil, err
}

// EvictErased ends the handles and wipes the keys of users whose erasure this
// gateway has requested, without waiting for the revocation feed. That includes the
// keys of their lookups in flight.
func (c *Cache) EvictErased(userIDs []string) {
	for _, userID := range userIDs {
		user := c.hashUserID(userID)
		c.getShard(user).revokeUser(user)
	}
}

// GetStatistics returns the current counters.
func (c *Cache) GetStatistics() Statistics {
	total := Statistics{MissCount: c.lookupCount.Load()}
	for index := range c.shards {
		c.shards[index].addStatistics(&total)
	}
	return total
}

func (c *Cache) hashUserID(userID string) hashedUserID {
	return hashedUserID{id: userID, hash: maphash.String(c.seed, userID)}
}

func (c *Cache) getShard(user hashedUserID) *shard { return &c.shards[user.hash%shardCount] }

func (c *Cache) revokeUsers(users []wire.StorageID, cause error) {
	if len(users) == 0 {
		return
	}
	for index := range c.shards {
		c.shards[index].revokeStorageIDs(users, cause)
	}
	c.config.Plaintext.DropUsers(users)
}

func (c *Cache) wipeAll() {
	c.erased.removeAll()
	for index := range c.shards {
		c.shards[index].wipeAll()
	}
	c.config.Plaintext.DropAll()
}
