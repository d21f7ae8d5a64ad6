package lookup

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Unlocked is a state together with its root. Only the leader has one. It is
// safe for concurrent use.
type Unlocked struct {
	state      *state.State
	keyring    *keytree.Keyring
	subjectKey keymem.SubjectKey
}

// Unlock recombines the root of the current epoch. It fails with
// wire.ErrUnavailable if shares are too few. The caller keeps the shares.
func Unlock(current *state.State, shares []seal.Share) (*Unlocked, error) {
	root, err := current.View().SealedRoot.Combine(shares)
	if err != nil {
		return nil, err
	}
	defer root.Destroy()
	keyring, err := current.Tree().Unlock(root)
	if err != nil {
		return nil, err
	}
	subjectKey, err := keyring.CloneSubjectKey()
	return &Unlocked{state: current, keyring: keyring, subjectKey: subjectKey}, err
}

// Keyring returns the open key tree.
func (u *Unlocked) Keyring() *keytree.Keyring { return u.keyring }

// SubjectKey returns the permanent key of the cluster, which u continues to own.
func (u *Unlocked) SubjectKey() keymem.SubjectKey { return u.subjectKey }

// WipeTreeKeys wipes the root and the node keys. Concurrent and later calls that
// need them fail with keytree.ErrLocked.
func (u *Unlocked) WipeTreeKeys() { u.keyring.Destroy() }

// Destroy wipes every key. The caller must order it after all other calls.
func (u *Unlocked) Destroy() {
	u.keyring.Destroy()
	u.subjectKey.Destroy()
}

// DeriveSubject returns the subject and the salt of userID.
func (u *Unlocked) DeriveSubject(userID string) (wire.Subject, [32]byte) {
	return u.subjectKey.DeriveSubject(userID)
}

// DeriveSubjects returns the subject of each user ID.
func (u *Unlocked) DeriveSubjects(userIDs []string) []wire.Subject {
	subjects := make([]wire.Subject, len(userIDs))
	for index, userID := range userIDs {
		subjects[index], _ = u.DeriveSubject(userID)
	}
	return subjects
}

// LookupUser returns the state of subject and, for keyapi.UserExists, its
// key, which the caller must destroy.
func (u *Unlocked) LookupUser(subject wire.Subject) (keymem.UserKey, keyapi.UserState, error) {
	_, mayBeErased := u.state.FindUnremoved(subject)
	key, err := u.keyring.Lookup(subject)
	if err == nil && !mayBeErased {
		return key, keyapi.UserExists, nil
	}
	if err != nil && !errors.Is(err, wire.ErrNotFound) {
		return keymem.UserKey{}, keyapi.UserUnknown, err
	}
	// The tombstone is read last. In the other order, a concurrent erasure could
	// make a user look unknown.
	if _, isErased, err := u.state.GetTombstone(subject); err != nil || isErased {
		key.Destroy()
		return keymem.UserKey{}, keyapi.UserErased, err
	}
	if key.IsZero() {
		return key, keyapi.UserUnknown, nil
	}
	return key, keyapi.UserExists, nil
}

// DescribeUser returns the state and storage ID of subject.
func (u *Unlocked) DescribeUser(subject wire.Subject) (keyapi.UserInfo, error) {
	key, userState, err := u.LookupUser(subject)
	defer key.Destroy()
	switch {
	case err != nil || userState == keyapi.UserUnknown:
		return keyapi.UserInfo{}, err
	case userState == keyapi.UserExists:
		return keyapi.UserInfo{State: userState, StorageID: key.StorageID()}, nil
	}
	tombstone, _, err := u.state.GetTombstone(subject)
	return keyapi.UserInfo{State: userState, StorageID: tombstone.StorageID}, err
}

// FindSubjects returns the live users among storageIDs. It unwraps every user
// key, so it serves only the fence scan after a recovery.
func (u *Unlocked) FindSubjects(storageIDs map[wire.StorageID]bool) ([]wire.Subject, error) {
	var subjects []wire.Subject
	err := u.state.Tree().VisitSubjects(nil, func(subject wire.Subject) error {
		info, err := u.DescribeUser(subject)
		if info.State == keyapi.UserExists && storageIDs[info.StorageID] {
			subjects = append(subjects, subject)
		}
		return err
	})
	return subjects, err
}
