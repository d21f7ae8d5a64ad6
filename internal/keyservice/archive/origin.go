package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// ErrBeyondOrigin means that an archive has changes that may have been acknowledged, and that the last recovery lacked.
var ErrBeyondOrigin = fmt.Errorf("it has changes that the last recovery of the key service lacked: %w", wire.ErrConflict)

// CheckOrigin fails with ErrBeyondOrigin if the archive continues the history from which view was recovered.
// It changes nothing, and reports whether the archive has a complete base.
func (a Archive) CheckOrigin(ctx context.Context, view *state.View) (hasBase bool, _ error) {
	found, err := a.listFiles(ctx)
	if err != nil {
		return false, err
	}
	return found.manifest.kind != 0, a.checkOrigin(ctx, found.files, view)
}

// checkOrigin reads the files beyond the origin, because a mirror is often one segment ahead of a current repository.
func (a Archive) checkOrigin(ctx context.Context, files []file, view *state.View) error {
	checked := End{view.Archive.OriginIncarnation, view.Archive.OriginSequence}
	for _, stored := range selectAcknowledgeable(files) {
		end := End{stored.incarnation, stored.end.Sequence}
		if !end.IsBeyondOrigin(view) || end.Compare(checked) <= 0 {
			continue
		}
		body, signer, err := a.readFile(ctx, stored)
		if err != nil {
			return err
		}
		// A storage node must not be able to stop the key service with a forged file.
		if !isKnownSigner(view, signer) {
			continue
		}
		// The commands in a base, or in a gap, are unknown.
		isContinuation := stored.kind == KindSegment && stored.incarnation == checked.Incarnation && stored.start.Sequence <= checked.Sequence
		if !isContinuation || !mayLoseCommands(body, checked.Sequence-stored.start.Sequence, view) {
			return fmt.Errorf("file %s follows sequence %d of incarnation %d, so %w",
				stored.getName(a.Cluster), view.Archive.OriginSequence, view.Archive.OriginIncarnation, ErrBeyondOrigin)
		}
		checked = end
	}
	return nil
}

func isKnownSigner(view *state.View, signer receipt.PublicKey) bool {
	return view.FindParticipant(signer) != nil || slices.Contains(view.RetiredKeys, signer)
}

// mayLoseCommands reports whether a recovery from a current repository may lose a segment's commands from firstIndex on.
func mayLoseCommands(body []byte, firstIndex uint64, view *state.View) bool {
	commands, err := DecodeSegment(body)
	if err != nil || firstIndex > uint64(len(commands)) {
		return false
	}
	return !slices.ContainsFunc(commands[firstIndex:], func(encoded []byte) bool {
		command, err := state.Decode(encoded)
		return err != nil || !mayLoseCommand(command, view)
	})
}

// mayLoseCommand is true for the commands whose acknowledgement never waits for the archive. If the repository
// was outdated, a RecordArchive beyond the origin of view follows them within seconds.
func mayLoseCommand(command state.Command, view *state.View) bool {
	switch command := command.(type) {
	case *state.CommitEpoch, *state.LogRemovals, *state.OpenRound, *state.PublishSealKey, *state.Cosign, *state.CloseRound,
		*state.RegisterLease, *state.DropLeases, *state.FinishFenceScan, *state.ConfirmHolds, *state.RejoinMember,
		*state.CreateAccessKey, *state.CreateToken:
		return true
	case *state.RecordEvent:
		// An event that waits for the archive does so for the command before it.
		return true
	case *state.ApplyOnce:
		return command.Command == nil || mayLoseCommand(command.Command, view)
	case *state.EnrollNode:
		return !slices.ContainsFunc(view.Credentials.Tokens, func(token pki.TokenRecord) bool {
			return token.MaxUses > 0 && token.GetID() == command.TokenID
		})
	case *state.RecordArchive:
		return command.Sequence <= view.Archive.OriginSequence
	}
	return false
}

// deleteEarlierIncarnations deletes them from a mirror, unless they may hold the only copy of a change.
func (w *Writer) deleteEarlierIncarnations(ctx context.Context, files []file, view *state.View) {
	earlier := slices.DeleteFunc(slices.Clone(files), func(stored file) bool { return stored.incarnation >= w.incarnation })
	if err := w.archive.checkOrigin(ctx, earlier, view); err == nil {
		w.deleteFiles(ctx, earlier)
	} else if w.source.ReportUndeleted != nil {
		w.source.ReportUndeleted(len(earlier), err)
	}
}
