package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var (
	// ErrCopied means that the repository is not the one that state.ArchiveIdentity describes.
	ErrCopied = fmt.Errorf("the repository is not the one that was in use, and may be a copy, so no seal key is destroyed on its account; "+
		"mount the original, or accept this one with 'shredstore key-service confirm-archive': %w", wire.ErrUnavailable)
	errRepositoryChanged = fmt.Errorf("another repository has been mounted: %w", wire.ErrUnavailable)
	errUpgraded          = errors.New("the key archive is opened again for a new cluster version")
)

// isCopy reports whether the repository differs from the one that view has recorded. A recovery
// accepts the repository that it finds, so the record of an earlier incarnation does not count.
func (a Archive) isCopy(ctx context.Context, view *state.View) (bool, error) {
	files, hasFingerprints := a.Repository.(repository.Fingerprinter)
	identity := view.Archive.Identity
	if !hasFingerprints || identity.Incarnation != view.Incarnation {
		return false, nil
	}
	expected := repository.Fingerprint{Address: identity.Address, ChangeTime: identity.ChangeTime}
	isOriginal, err := files.MatchFingerprint(ctx, identity.FileName, expected)
	if errors.Is(err, wire.ErrNotFound) {
		return true, nil
	}
	return !isOriginal, err
}

// CreateIdentity returns the identity that the state must record before anything relies on w,
// or zero if it needs none. A confirmation replaces the recorded one.
func (w *Writer) CreateIdentity(ctx context.Context) (state.ArchiveIdentity, error) {
	files, hasFingerprints := w.archive.Repository.(repository.Fingerprinter)
	view := w.source.State.View()
	isRecorded := view.Archive.Identity.Incarnation == view.Incarnation
	w.awaitsUpgrade = view.Version < wire.ClusterVersion4
	if !hasFingerprints || w.awaitsUpgrade || (isRecorded && !w.isCopy) || (!w.IsOriginal() && !w.isConfirming) {
		return state.ArchiveIdentity{}, nil
	}
	// The name is random, so that a deposed leader cannot replace the file.
	name := getClusterPrefix(w.archive.Cluster) + "identity-" + rand.Text() + "/identity"
	if err := w.archive.Repository.Put(ctx, name, []byte("This file tells this repository from a copy of it.\n")); err != nil {
		return state.ArchiveIdentity{}, err
	}
	fingerprint, err := files.GetFingerprint(ctx, name)
	w.isCopy = false
	return state.ArchiveIdentity{Incarnation: view.Incarnation, FileName: name, Address: fingerprint.Address, ChangeTime: fingerprint.ChangeTime}, err
}

// IsOriginal reports whether the repository is the one that a recovery would read.
func (w *Writer) IsOriginal() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.isUnconfirmed && !w.isCopy
}

// IsConfirming reports whether an operator has accepted the repository, and its new base is not complete.
func (w *Writer) IsConfirming() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isConfirming
}

// checkIdentity fails if a copy has replaced the original since w was opened, or the reverse.
// It also fails once after an upgrade, so that the next Writer creates the identity.
func (w *Writer) checkIdentity(ctx context.Context) error {
	view := w.source.State.View()
	if w.awaitsUpgrade && view.Version >= wire.ClusterVersion4 {
		return errUpgraded
	}
	isCopy, err := w.archive.isCopy(ctx, view)
	if err == nil && isCopy != w.isCopy {
		return errRepositoryChanged
	}
	return err
}

// Probe returns nil if a leader on node with source could write the archive and rely on it.
// It changes no file of the archive.
func (a Archive) Probe(ctx context.Context, source Source, node wire.NodeID) error {
	view, expectedSequence := source.State.View(), source.getExpectedSequence()
	found, err := a.listFiles(ctx)
	if err == nil {
		err = a.checkAncestry(ctx, source, found)
	}
	if err != nil {
		return err
	}
	switch isCopy, err := a.isCopy(ctx, view); {
	case err != nil:
		return err
	case !found.hasConfirmation && (isCopy || found.isUnconfirmed || isRolledBack(found, view, expectedSequence)):
		return ErrUnconfirmed
	}
	name := getClusterPrefix(a.Cluster) + "probe-" + node.String()
	if err := a.Repository.Put(ctx, name, []byte("A key node tests whether it can write.\n")); err != nil {
		return err
	}
	_ = repository.DeleteAllVersions(ctx, a.Repository, name) // A leader needs no deletions, and the next probe reuses the name.
	return nil
}
