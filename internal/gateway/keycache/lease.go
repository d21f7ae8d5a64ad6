package keycache

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// renewalWait is how long the key service holds a renewal while idle.
	renewalWait = 2 * time.Second
	// renewalTimeout bounds a renewal, retries included. The lease counts from
	// the first attempt, so a late grant would be worth little.
	renewalTimeout      = renewalWait + 3*time.Second
	renewalRetryDelay   = 100 * time.Millisecond
	releaseTimeout      = time.Second
	expiryCheckInterval = 100 * time.Millisecond
)

// lease is the gateway's permission to use cached keys and credentials.
type lease struct {
	// mutex serializes granting and ending the lease.
	mutex sync.Mutex
	// expiry is a reading of Config.ReadClock, or zero once the cache is wiped.
	expiry     atomic.Int64
	accessKeys atomic.Pointer[map[string]*wire.AccessKey]
	// accessKeysExpiry is the reading of Config.ReadClock until which accessKeys has every acknowledged key.
	accessKeysExpiry atomic.Int64
	isReadOnly       atomic.Bool
}

var errStaleAccessKeys = fmt.Errorf("the gateway's list of access keys may be out of date: %w", wire.ErrUnavailable)

var errReadOnly = fmt.Errorf("writes are %w while a majority of the seal stores cannot be read", wire.ErrUnavailable)

// Run renews the lease and applies revocations until ctx is canceled. It then
// wipes the cache and releases the lease.
func (c *Cache) Run(ctx context.Context) {
	var watchdog sync.WaitGroup
	watchdog.Go(func() {
		for wait.Sleep(ctx, expiryCheckInterval) == nil {
			_ = c.CheckLease() // Called for its wipe.
		}
	})
	c.renewUntilCanceled(ctx)
	watchdog.Wait()

	c.lease.mutex.Lock()
	c.endLeaseLocked()
	c.lease.mutex.Unlock()
	releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	if err := c.config.KeyService.ReleaseLease(releaseContext, c.config.LeaseSession); err != nil {
		c.config.Logger.Info("key lease not released; receipts wait until it expires", "error", err)
	}
}

// CheckLease returns nil while the lease is valid. Otherwise it returns
// ErrNoLease, and only after every key has been wiped.
func (c *Cache) CheckLease() error {
	if c.hasLease() {
		return nil
	}
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	if c.hasLease() {
		return nil
	}
	if c.lease.expiry.Load() != 0 {
		c.config.Logger.Warn("key lease expired; wiping the key cache")
		c.endLeaseLocked()
	}
	return ErrNoLease
}

// CheckWritable fails with wire.ErrUnavailable while the last renewal had keyapi.LeaseReply.IsReadOnly.
func (c *Cache) CheckWritable() error {
	if c.lease.isReadOnly.Load() {
		return errReadOnly
	}
	return nil
}

// GetAccessKey returns the valid credential called id, which the caller must not
// modify. It fails with wire.ErrNotFound or wire.ErrUnavailable.
func (c *Cache) GetAccessKey(id string) (*wire.AccessKey, error) {
	if err := c.CheckLease(); err != nil {
		return nil, err
	}
	listExpiry := c.lease.accessKeysExpiry.Load()
	if accessKeys := c.lease.accessKeys.Load(); accessKeys != nil {
		if accessKey, exists := (*accessKeys)[wire.GetStoredAccessKeyID(id)]; exists {
			if completed, isValid := accessKey.Complete(id); isValid {
				return completed, nil
			}
		}
	}
	if int64(c.config.ReadClock()) >= listExpiry {
		return nil, errStaleAccessKeys
	}
	return nil, wire.ErrNotFound
}

func (c *Cache) hasLease() bool { return int64(c.config.ReadClock()) < c.lease.expiry.Load() }

func (c *Cache) endLeaseLocked() {
	c.lease.expiry.Store(0)
	c.wipeAll()
	c.config.SetReady(false)
}

func (c *Cache) renewUntilCanceled(ctx context.Context) {
	request := keyapi.LeaseRequest{Session: c.config.LeaseSession}
	for failing := false; ctx.Err() == nil; {
		err := c.renewLease(ctx, &request)
		if err != nil && wait.Sleep(ctx, renewalRetryDelay) == nil && !failing {
			c.config.Logger.Warn("key lease renewal failed; retrying", "error", err)
		}
		failing = err != nil
	}
}

// renewLease sends request, applies the reply, and updates request so that
// sending it again confirms that reply.
func (c *Cache) renewLease(ctx context.Context, request *keyapi.LeaseRequest) error {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	sentAt := c.config.ReadClock()
	request.Wait = 0
	if time.Duration(c.lease.expiry.Load())-sentAt > keyapi.DefaultLeaseDuration/2 {
		request.Wait = renewalWait
	}
	reply, err := c.config.KeyService.RenewLease(ctx, *request)
	if err != nil {
		return err
	}
	c.applyFeed(reply)
	c.lease.isReadOnly.Store(reply.IsReadOnly)
	if reply.AccessKeyVersion != request.AccessKeyVersion {
		c.replaceAccessKeys(reply.AccessKeys)
	}
	c.lease.accessKeysExpiry.Store(int64(sentAt + keyapi.AccessKeyListLifetime))
	if reply.Granted {
		c.extendLease(sentAt + cmp.Or(reply.Duration, keyapi.DefaultLeaseDuration))
	}
	request.Confirmed, request.AccessKeyVersion = reply.Position, reply.AccessKeyVersion
	return nil
}

func (c *Cache) applyFeed(reply keyapi.LeaseReply) {
	switch {
	case reply.Reset:
		c.revocations.reset(reply.Position)
		c.wipeAll()
	case len(reply.Revoked)+len(reply.Restricted) > 0:
		c.revocations.addUsers(reply.Revoked, reply.Restricted, reply.Position)
		c.revokeUsers(reply.Revoked, wire.ErrErased)
		c.revokeUsers(reply.Restricted, errRestricted)
	}
}

func (c *Cache) replaceAccessKeys(accessKeys []wire.AccessKey) {
	byID := make(map[string]*wire.AccessKey, len(accessKeys))
	for index := range accessKeys {
		byID[accessKeys[index].ID] = &accessKeys[index]
	}
	c.lease.accessKeys.Store(&byID)
}

func (c *Cache) extendLease(expiry time.Duration) {
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	if c.lease.expiry.Swap(int64(expiry)) == 0 {
		c.config.Logger.Info("key lease acquired")
		c.config.SetReady(true)
	}
}
