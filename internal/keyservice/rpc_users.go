package keyservice

import (
	"cmp"
	"errors"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// lookupKeys answers keyclient.Client.LookupKey, which documents the messages.
func (c leaderCall) lookupKeys(payload []byte) ([]byte, error) {
	decoder := wire.NewDecoder(payload)
	var callerKey keymem.EphemeralPublicKey
	decoder.Fill(callerKey[:])
	userIDs, err := keyapi.DecodeUserIDs(decoder)
	if err != nil {
		return nil, err
	}
	cipher, publicKey, err := c.newReplyCipher(callerKey)
	if err != nil {
		return nil, err
	}
	defer cipher.Destroy()
	// The position is read first, so every tombstone up to it is seen below.
	view := c.state.View()
	reply := append(make([]byte, 0, (len(userIDs)+1)*(1+keymem.WrappedKeySize)), publicKey[:]...)
	reply = wire.AppendUint64(reply, view.GetFeedPosition(view.RevocationCount))
	results, err := c.wrapUserKeys(userIDs, cipher)
	// A recovery that loses a key also loses every write that was acknowledged under it.
	if err == nil && c.archiver.mayLackAnyUser(userIDs) {
		err = c.withholdUnstoredKeys(userIDs, results)
	}
	for index := range results {
		if reply = append(reply, byte(results[index].userState)); results[index].userState.HasKey() {
			reply = append(reply, results[index].wrapped[:]...)
		}
	}
	c.lookupCount.Add(uint64(len(results)))
	return reply, err
}

// withholdUnstoredKeys waits for the archive. If that fails, it refuses only the users that a recovery may lose.
func (c leaderCall) withholdUnstoredKeys(userIDs []string, results []lookupResult) error {
	if err := c.archiver.waitUntilStored(c.ctx, c.state.View().Mark.Sequence); !errors.Is(err, errNoKeyStorage) {
		return err
	}
	for index := range results {
		if results[index].userState.HasKey() && c.archiver.mayLackAnyUser(userIDs[index:][:1]) {
			results[index].userState = keyapi.UserUnverified
		}
	}
	return nil
}

type lookupResult struct {
	userState keyapi.UserState
	wrapped   keymem.WrappedKey
}

// wrapUserKeys reads in subject order, in which the database is faster.
func (c leaderCall) wrapUserKeys(userIDs []string, cipher *keymem.Cipher) ([]lookupResult, error) {
	subjects := c.unlocked.DeriveSubjects(userIDs)
	results := make([]lookupResult, len(userIDs))
	for _, index := range state.OrderBySubject(subjects) {
		key, userState, err := c.unlocked.LookupUser(subjects[index])
		if err != nil {
			return nil, err
		}
		if userState == keyapi.UserUnknown && c.logic.CheckHistory() != nil {
			userState = keyapi.UserUnverified // An error would fail every lookup of the batch.
		}
		if results[index].userState = userState; userState == keyapi.UserExists {
			results[index].wrapped = cipher.Wrap(key.Key, keymem.GenerateNonce(), []byte(userIDs[index]))
			key.Destroy()
			if results[index].userState, err = c.getLiveUserState(subjects[index]); err != nil {
				return nil, err
			}
		}
	}
	return results, nil
}

// getLiveUserState returns the state of a user whose key the caller has just found.
func (c leaderCall) getLiveUserState(subject wire.Subject) (keyapi.UserState, error) {
	record, err := c.state.GetActiveSchedule(subject)
	// An erasure that started after the key was read has deactivated the record. The user
	// then counts as suspended, so that the gateway asks again.
	_, hasStarted := c.state.FindUnremoved(subject)
	switch {
	case record.IsSuspended() || hasStarted:
		return keyapi.UserSuspended, err
	case record.IsClosed():
		return keyapi.UserClosed, err
	case record.IsHoldPending():
		return keyapi.UserHoldPending, err
	}
	return keyapi.UserExists, err
}

// acceptCreations needs no ReadIndex: a new key is proposed, and the other answers are those of a lookup.
func (c leaderCall) acceptCreations(payload []byte) ([]byte, error) {
	userIDs, err := keyapi.DecodeUserIDs(wire.NewDecoder(payload))
	// A batch waits outside the creation queue, so that single creations pass it.
	if err == nil && len(userIDs) > 1 {
		err = c.archiver.waitForCapacity(c.ctx)
	}
	if err = cmp.Or(err, c.mirrors.checkAvailability()); err != nil {
		return nil, err
	}
	c.archiver.creations.adjustCounts(userIDs, 1)
	defer c.archiver.creations.adjustCounts(userIDs, -1)
	// A queued creation commits even if c.ctx ends, so it stays pending regardless.
	states, sequence, err := c.logic.CreateUsers(c.term.ctx, userIDs)
	if err == nil {
		if err = c.archiver.waitUntilStored(c.term.ctx, sequence); errors.Is(err, errNoKeyStorage) {
			c.archiver.retainCreations(userIDs, sequence)
		}
	}
	reply := make([]byte, len(states))
	for index, userState := range states {
		reply[index] = byte(userState)
	}
	return reply, err
}

func (c leaderCall) checkUsers(userIDs []string) ([]keyapi.UserInfo, error) {
	if err := keyapi.ValidateUserIDs(userIDs...); err != nil {
		return nil, err
	}
	return mapUntilError(c.unlocked.DeriveSubjects(userIDs), func(subject wire.Subject) (keyapi.UserInfo, error) {
		info, err := c.unlocked.DescribeUser(subject)
		if err == nil && info.State == keyapi.UserUnknown {
			err = c.logic.CheckHistory()
		}
		return info, err
	})
}

func (c leaderCall) listUsers(request keyapi.ListUsersRequest) (keyapi.UserPage, error) {
	if err := c.logic.CheckHistory(); err != nil {
		return keyapi.UserPage{}, err
	}
	return c.unlocked.ListUsers(request)
}
