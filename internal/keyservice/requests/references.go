package requests

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

const (
	referenceHashLabel   = "shredstore reference hash v1"
	referenceCipherLabel = "shredstore reference v1"
	referenceHashBytes   = 16
)

// inspectedUser is what a command needs from a user's key.
type inspectedUser struct {
	state keyapi.UserState
	// storageID is zero unless state is keyapi.UserExists.
	storageID wire.StorageID
	reference events.Reference
}

// hashReference returns nil for an empty reference.
func (l *Leader) hashReference(subject wire.Subject, reference string) []byte {
	if reference == "" {
		return nil
	}
	sum := l.Unlocked.SubjectKey().Sum(referenceHashLabel, subject[:], []byte(reference))
	return sum[:referenceHashBytes]
}

// inspectUser encrypts reference under the user's key, so that the erasure destroys it.
func (l *Leader) inspectUser(subject wire.Subject, reference string) (user inspectedUser, err error) {
	key, userState, err := l.Unlocked.LookupUser(subject)
	defer key.Destroy()
	user.state, user.reference.Hash = userState, l.hashReference(subject, reference)
	if err != nil || userState != keyapi.UserExists {
		return user, err
	}
	if user.storageID = key.StorageID(); reference != "" {
		cipher, nonce := key.DeriveCipher(referenceCipherLabel), keymem.GenerateNonce()
		defer cipher.Destroy()
		user.reference.Ciphertext = cipher.Seal(nonce[:], nonce[:], []byte(reference), user.reference.Hash)
	}
	return user, nil
}

// openReference returns an empty text once the user's erasure has started.
func (l *Leader) openReference(entry *events.Entry) (string, error) {
	ciphertext := entry.Reference.Ciphertext
	if len(ciphertext) < keymem.NonceSize {
		return "", nil
	}
	key, userState, err := l.Unlocked.LookupUser(entry.Subject)
	defer key.Destroy()
	if err != nil || userState != keyapi.UserExists {
		return "", err
	}
	cipher := key.DeriveCipher(referenceCipherLabel)
	defer cipher.Destroy()
	plaintext, err := cipher.Open(nil, ciphertext[:keymem.NonceSize], ciphertext[keymem.NonceSize:], entry.Reference.Hash)
	if err != nil {
		return "", fmt.Errorf("open the reference of subject %x: %w", entry.Subject[:], wire.ErrCorrupt)
	}
	return string(plaintext), nil
}
