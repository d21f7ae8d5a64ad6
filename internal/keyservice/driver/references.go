package driver

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/internal/sys/wipe"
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
func (t *Term) hashReference(subject wire.Subject, reference string) []byte {
	if reference == "" {
		return nil
	}
	sum := t.Unlocked.SubjectKey().Sum(referenceHashLabel, subject[:], wipe.AliasBytes(reference))
	return sum[:referenceHashBytes]
}

// inspectUser encrypts reference under the user's key, so that the erasure destroys it.
func (t *Term) inspectUser(subject wire.Subject, reference string) (user inspectedUser, err error) {
	key, userState, err := t.Unlocked.LookupUser(subject)
	defer key.Destroy()
	user.state, user.reference.Hash = userState, t.hashReference(subject, reference)
	if err != nil || userState != keyapi.UserExists {
		return user, err
	}
	if user.storageID = key.StorageID(); reference != "" {
		cipher, nonce := key.DeriveCipher(referenceCipherLabel), keymem.GenerateNonce()
		defer cipher.Destroy()
		keymem.Protect(func() {
			user.reference.Ciphertext = cipher.Seal(nonce[:], nonce[:], wipe.AliasBytes(reference), user.reference.Hash)
		})
	}
	return user, nil
}

// sealedReference is a stored reference, and the field of a reply that gets its text.
type sealedReference struct {
	events.Reference
	text *string
}

// openReferences leaves the texts empty once the erasure of subject has started.
func (t *Term) openReferences(subject wire.Subject, references ...sealedReference) error {
	references = slices.DeleteFunc(references, func(reference sealedReference) bool { return len(reference.Ciphertext) < keymem.NonceSize })
	if len(references) == 0 {
		return nil
	}
	key, userState, err := t.Unlocked.LookupUser(subject)
	defer key.Destroy()
	if err != nil || userState != keyapi.UserExists {
		return err
	}
	cipher := key.DeriveCipher(referenceCipherLabel)
	defer cipher.Destroy()
	for _, reference := range references {
		if *reference.text, err = keyapi.OpenReference(cipher, reference.Ciphertext, reference.Hash); err != nil {
			return fmt.Errorf("open a reference of subject %x: %w", subject[:], wire.ErrCorrupt)
		}
	}
	return nil
}
