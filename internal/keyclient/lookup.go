package keyclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// Beyond baseLookupSenderCount batches in flight, only a full batch starts
	// another. The leader answers each batch on one core.
	baseLookupSenderCount = 4
	maxLookupSenderCount  = 16
	maxLookupBatchCount   = 256
	maxQueuedLookupCount  = 1 << 16
	// partialBatchInterval spaces batches that are not full, since each one costs a
	// round of messages between all key nodes (journal/write-path.md).
	partialBatchInterval = 2 * time.Millisecond
	// lookupAttemptTimeout bounds how long a batch outlives its callers.
	lookupAttemptTimeout = time.Second
)

// KeyInfo is the result of a lookup.
type KeyInfo struct {
	// Key belongs to the caller, who must destroy it.
	Key       keymem.UserKey
	StorageID wire.StorageID
	// Position is the end of the revocation feed when the key was read: only a
	// revocation after Position can name this user. Discard the key if one may
	// already have been applied.
	Position Position
}

type lookup struct {
	userID string
	// isClaimed is set by whichever comes first: the result or the cancellation.
	isClaimed atomic.Bool
	done      chan struct{}
	info      KeyInfo
	err       error
}

func (l *lookup) deliverResult(info KeyInfo, err error) {
	if l.isClaimed.Swap(true) {
		info.Key.Destroy()
		return
	}
	l.info, l.err = info, err
	close(l.done)
}

type lookupQueue struct {
	mutex       sync.Mutex
	waiting     []*lookup
	senderCount int
	lastBatchAt time.Time
}

// LookupKey returns the key of userID. It fails with wire.ErrNotFound for an
// unknown user and wire.ErrErased for an erased one. Concurrent calls are
// batched. Only gateways may call it.
func (c *Client) LookupKey(ctx context.Context, userID string) (KeyInfo, error) {
	if err := ValidateUserIDs(userID); err != nil {
		return KeyInfo{}, err
	}
	request := &lookup{userID: userID, done: make(chan struct{})}
	if err := c.enqueueLookup(request); err != nil {
		return KeyInfo{}, err
	}
	select {
	case <-request.done:
	case <-ctx.Done():
		if !request.isClaimed.Swap(true) {
			return KeyInfo{}, fmt.Errorf("look up key: %w: %w", ctx.Err(), wire.ErrUnavailable)
		}
		<-request.done
	}
	if request.err == nil {
		request.info.StorageID = request.info.Key.StorageID()
	}
	return request.info, request.err
}

func (c *Client) enqueueLookup(request *lookup) error {
	queue := &c.lookups
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.waiting) >= maxQueuedLookupCount {
		return fmt.Errorf("lookup queue at limit %d: %w", maxQueuedLookupCount, wire.ErrOverloaded)
	}
	queue.waiting = append(queue.waiting, request)
	hasFullBatch := len(queue.waiting)%maxLookupBatchCount == 0
	if queue.senderCount < baseLookupSenderCount || (hasFullBatch && queue.senderCount < maxLookupSenderCount) {
		queue.senderCount++
		go c.sendLookups()
	}
	return nil
}

// refillBatch drops the finished lookups of batch and adds waiting ones. An
// empty result ends the calling sender.
func (q *lookupQueue) refillBatch(batch []*lookup) []*lookup {
	batch = slices.DeleteFunc(batch, func(request *lookup) bool { return request.isClaimed.Load() })
	time.Sleep(q.getBatchDelay())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	takenCount := 0
	for ; takenCount < len(q.waiting) && len(batch) < maxLookupBatchCount; takenCount++ {
		if request := q.waiting[takenCount]; !request.isClaimed.Load() {
			batch = append(batch, request)
		}
	}
	q.waiting = slices.Delete(q.waiting, 0, takenCount)
	if len(batch) == 0 {
		q.senderCount--
	} else {
		q.lastBatchAt = time.Now()
	}
	return batch
}

func (q *lookupQueue) getBatchDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 || len(q.waiting) >= maxLookupBatchCount {
		return 0
	}
	return partialBatchInterval - min(time.Since(q.lastBatchAt), partialBatchInterval)
}

func (c *Client) sendLookups() {
	for batch := c.lookups.refillBatch(nil); len(batch) > 0; batch = c.lookups.refillBatch(batch) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupAttemptTimeout)
		if err := c.sendLookupBatch(ctx, batch); err != nil && ctx.Err() == nil {
			for _, request := range batch {
				request.deliverResult(KeyInfo{}, err)
			}
		}
		cancel()
	}
}

// sendLookupBatch sends the session's public key and the user IDs. The reply
// holds the leader's public key, the Position and, for each user, a UserState
// that is followed by the wrapped key if it is UserExists.
func (c *Client) sendLookupBatch(ctx context.Context, batch []*lookup) error {
	session := c.exchange.Acquire()
	defer session.Release()
	userIDs := make([]string, len(batch))
	for index, request := range batch {
		userIDs[index] = request.userID
	}
	publicKey := session.PublicKey()
	reply, err := c.leader.Call(ctx, transport.LaneControl, MethodLookupKeys, AppendUserIDs(publicKey[:], userIDs))
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(reply)
	decoder.Fill(publicKey[:])
	position := Position(decoder.Uint64())
	cipher, err := session.NewCipher(publicKey)
	if err != nil {
		return err
	}
	defer cipher.Destroy()
	for _, request := range batch {
		key, err := decodeKey(decoder, cipher, request.userID)
		request.deliverResult(KeyInfo{Key: keymem.UserKey{Key: key}, Position: position}, err)
	}
	return nil
}

func decodeKey(decoder *wire.Decoder, cipher *keymem.Cipher, userID string) (keymem.Key, error) {
	state := UserState(decoder.Byte())
	switch {
	case decoder.Err() != nil:
		return keymem.Key{}, decoder.Err()
	case state == UserUnknown:
		return keymem.Key{}, wire.ErrNotFound
	case state == UserErased:
		return keymem.Key{}, wire.ErrErased
	}
	var wrapped keymem.WrappedKey
	decoder.Fill(wrapped[:])
	return cipher.Unwrap(wrapped, []byte(userID))
}
