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
// It changes nothing.
func (a Archive) CheckOrigin(ctx context.Context, view *state.View) (Content, error) {
	found, err := a.listFiles(ctx)
	if err != nil {
		return Content{}, err
	}
	return found.getContent(), a.checkOrigin(ctx, found.files, view, true)
}

// checkOrigin reads the files beyond the origin, because one copy is often a few segments ahead of another.
func (a Archive) checkOrigin(ctx context.Context, files []file, view *state.View, isMirror bool) error {
	mayLose := mayLoseCommands
	if !isMirror {
		mayLose = mayLoseRepositoryCommands
	}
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
		isSigned := isKnownSigner(view, signer)
		if isMirror && !isSigned {
			continue
		}
		// The commands in a base, or in a gap, are unknown.
		isContinuation := stored.kind == KindSegment && stored.incarnation == checked.Incarnation && stored.start.Sequence <= checked.Sequence
		if !isSigned || !isContinuation || !mayLose(body, checked.Sequence-stored.start.Sequence, view) {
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
	return matchAllCommands(body, firstIndex, func(command state.Command) bool { return mayLoseCommand(command, view) })
}

// mayLoseRepositoryCommands is mayLoseCommands for the repository, whose records of its own end show no outdated copy.
func mayLoseRepositoryCommands(body []byte, firstIndex uint64, view *state.View) bool {
	return matchAllCommands(body, firstIndex, func(command state.Command) bool {
		_, isRecord := command.(*state.RecordArchive)
		return isRecord || mayLoseCommand(command, view)
	})
}

// matchAllCommands is false if the segment is malformed.
func matchAllCommands(body []byte, firstIndex uint64, isMatch func(state.Command) bool) bool {
	commands, err := DecodeSegment(body)
	if err != nil || firstIndex > uint64(len(commands)) {
		return false
	}
	return !slices.ContainsFunc(commands[firstIndex:], func(encoded []byte) bool {
		command, err := state.Decode(encoded)
		return err != nil || !isMatch(command)
	})
}

// mayLoseCommand is true for the commands whose acknowledgement does not need the archive. If the repository
// was outdated, a RecordArchive beyond the origin of view follows them within seconds.
func mayLoseCommand(command state.Command, view *state.View) bool {
	switch command := command.(type) {
	case *state.CommitEpoch, *state.LogRemovals, *state.OpenRound, *state.PublishSealKey, *state.Cosign, *state.CloseRound,
		*state.RegisterLease, *state.DropLeases, *state.FinishFenceScan, *state.ConfirmHolds, *state.RejoinMember,
		*state.CreateAccessKey, *state.CreateToken, *state.RecordStoredUsers, *state.KeepChecksums:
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
	if err := w.archive.checkOrigin(ctx, earlier, view, true); err == nil {
		w.deleteFiles(ctx, earlier)
	} else if w.source.ReportUndeleted != nil {
		w.source.ReportUndeleted(len(earlier), err)
	}
}
