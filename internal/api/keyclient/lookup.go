package keyclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// KeyInfo is the result of a lookup.
type KeyInfo struct {
	// Key belongs to the caller, who must destroy it.
	Key       keymem.UserKey
	StorageID wire.StorageID
	// State is keyapi.UserExists, keyapi.UserClosed or keyapi.UserSuspended.
	State keyapi.UserState
	// FeedPosition is the end of the revocation feed when the key was read: only a
	// revocation after Position can name this user. Discard the key if one may
	// already have been applied.
	Position keyapi.FeedPosition
}

// LookupKey returns the key of userID. It fails with wire.ErrNotFound for an
// unknown user and wire.ErrErased for an erased one. Concurrent calls are batched. Unlike the other
// methods, it fails with wire.ErrUnavailable once the leader has answered no lookup for about a second. Only gateways may call it.
func (c *Client) LookupKey(ctx context.Context, userID string) (KeyInfo, error) {
	if err := keyapi.ValidateUserIDs(userID); err != nil {
		return KeyInfo{}, err
	}
	info, err := c.leasedLookups.lookupKey(ctx, userID)
	if errors.Is(err, wire.ErrNotFound) {
		// A newer leader may have created the user during the lease.
		info, err = c.confirmedLookups.lookupKey(ctx, userID)
	}
	if err == nil {
		info.StorageID = info.Key.StorageID()
	}
	return info, err
}

// LookupState returns the KeyInfo.State of userID from a confirmed leader, so that it reflects
// every acknowledged cancellation. It fails and is batched like LookupKey.
func (c *Client) LookupState(ctx context.Context, userID string) (keyapi.UserState, error) {
	info, err := c.confirmedLookups.lookupKey(ctx, userID)
	info.Key.Destroy()
	return info.State, err
}

func (c *Client) newLookupSender(method wire.Method) batchSender {
	return func(ctx context.Context, batch []*lookup, isHedge bool) error {
		if isHedge {
			// Another connection passes a lost packet, and a new client asks which node leads.
			return c.sendLookupBatch(ctx, transport.NewLeaderClient(c.endpoint), transport.LaneDefault, method, batch)
		}
		return c.sendLookupBatch(ctx, c.leader, transport.LaneControl, method, batch)
	}
}

// sendLookupBatch sends the session's public key and the user IDs. The reply
// holds the leader's public key, the Position and, for each user, a UserState
// that is followed by the wrapped key if the user has one.
func (c *Client) sendLookupBatch(ctx context.Context, leader transport.Caller, lane transport.Lane, method wire.Method, batch []*lookup) error {
	ephemeralKey := c.exchange.Acquire()
	defer ephemeralKey.Release()
	userIDs := make([]string, len(batch))
	for index, request := range batch {
		userIDs[index] = request.userID
	}
	publicKey := ephemeralKey.PublicKey()
	reply, err := leader.Call(ctx, lane, method, keyapi.AppendUserIDs(publicKey[:], userIDs))
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(reply)
	decoder.Fill(publicKey[:])
	position := keyapi.FeedPosition(decoder.Uint64())
	cipher, err := ephemeralKey.NewCipher(publicKey)
	if err != nil {
		return err
	}
	defer cipher.Destroy()
	for _, request := range batch {
		state := keyapi.UserState(decoder.Byte())
		key, err := decodeKey(decoder, cipher, state, request.userID)
		request.deliverResult(KeyInfo{Key: keymem.UserKey{Key: key}, State: state, Position: position}, err)
	}
	return nil
}

func decodeKey(decoder *wire.Decoder, cipher *keymem.Cipher, state keyapi.UserState, userID string) (keymem.Key, error) {
	switch {
	case decoder.Err() != nil:
		return keymem.Key{}, decoder.Err()
	case state == keyapi.UserUnknown:
		return keymem.Key{}, wire.ErrNotFound
	case state == keyapi.UserUnverified:
		return keymem.Key{}, fmt.Errorf("the user is %w until the key service reaches its archive", wire.ErrUnavailable)
	case state == keyapi.UserErased:
		return keymem.Key{}, wire.ErrErased
	}
	var wrapped keymem.WrappedKey
	decoder.Fill(wrapped[:])
	return cipher.Unwrap(wrapped, []byte(userID))
}
