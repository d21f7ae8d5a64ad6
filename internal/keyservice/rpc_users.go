package keyservice

import (
	"github.com/harbornote/shredstore/internal/keyclient"
	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/wire"
)

// lookupKeys answers keyclient.Client.LookupKey, which documents the messages.
func (c leaderCall) lookupKeys(payload []byte) ([]byte, error) {
	decoder := wire.NewDecoder(payload)
	var callerKey keymem.SessionPublicKey
	decoder.Fill(callerKey[:])
	userIDs, err := keyclient.DecodeUserIDs(decoder)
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
	for index, subject := range c.unlocked.DeriveSubjects(userIDs) {
		key, userState, err := c.unlocked.LookupUser(subject)
		if err != nil {
			return nil, err
		}
		reply = append(reply, byte(userState))
		if userState == keyclient.UserExists {
			wrapped := cipher.Wrap(key.Key, keymem.GenerateNonce(), []byte(userIDs[index]))
			reply = append(reply, wrapped[:]...)
			key.Destroy()
		}
	}
	c.lookupCount.Add(uint64(len(userIDs)))
	return reply, nil
}

func (c leaderCall) acceptCreations(payload []byte) ([]byte, error) {
	userIDs, err := keyclient.DecodeUserIDs(wire.NewDecoder(payload))
	if err != nil {
		return nil, err
	}
	states, err := c.createUsers(c.ctx, userIDs)
	reply := make([]byte, len(states))
	for index, userState := range states {
		reply[index] = byte(userState)
	}
	return reply, err
}

func (c leaderCall) checkUsers(userIDs []string) ([]keyclient.UserInfo, error) {
	if err := keyclient.ValidateUserIDs(userIDs...); err != nil {
		return nil, err
	}
	return mapUntilError(c.unlocked.DeriveSubjects(userIDs), c.unlocked.DescribeUser)
}

func (c leaderCall) listUsers(request keyclient.ListUsersRequest) (keyclient.UserPage, error) {
	return c.unlocked.ListUsers(request)
}
