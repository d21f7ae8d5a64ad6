package state

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// Applier is the partition state machine. It is not safe for concurrent use.
type Applier struct {
	transaction engine.Transaction
	entry       *statemachine.Entry
	decoder     storageapi.BatchDecoder
	statuses    []byte
	// timeMillis is the time of the current batch, or zero if its header has none. It is storageapi.CommitTime once
	// a record of the batch has got another date.
	timeMillis int64
	// isFillCommit means that the current commit copies records of a backup into a re-created partition.
	isFillCommit bool
	// AcceptedUsers narrows the partition's range. It is zero except in a recovery.
	AcceptedUsers wire.Range

	// CommandCount and CommittedBlobs describe the last call of ApplyEntries. The
	// blobs are only those in chunk files.
	CommandCount   int
	CommittedBlobs []UserBlob
	// ChangedUsers holds the user of each successful command of that call. A user may repeat.
	ChangedUsers []wire.StorageID
}

// UserBlob is a blob and the user who owns it.
type UserBlob struct {
	User wire.StorageID
	Blob storageapi.BlobRef
}

// ApplyEntries sets the Result of each local entry to the reply of MethodWrite.
func (a *Applier) ApplyEntries(transaction engine.Transaction, entries []statemachine.Entry) error {
	a.transaction, a.CommandCount, a.CommittedBlobs = transaction, 0, a.CommittedBlobs[:0]
	a.ChangedUsers = a.ChangedUsers[:0]
	for index := range entries {
		if a.entry = &entries[index]; len(a.entry.Data) == 0 {
			continue
		}
		replyIndex, err := a.applyBatch()
		if err != nil {
			return err
		}
		if err := a.decoder.Err(); err != nil {
			return fmt.Errorf("decode entry %d: %w", a.entry.Index, err)
		}
		if a.entry.IsLocal {
			a.entry.Result = a.encodeReply(replyIndex)
		}
	}
	// An idle partition must not keep the last entry's buffer alive.
	a.entry = nil
	a.decoder.Release()
	return nil
}

func (a *Applier) encodeReply(replyIndex uint64) []byte {
	reply := wire.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64+len(a.statuses)), replyIndex)
	if a.decoder.Header.TimeMillis != 0 {
		reply = wire.AppendUvarint(reply, uint64(a.timeMillis))
	}
	return append(reply, a.statuses...)
}

// applyBatch applies a batch unless it is a retry. It sets statuses and timeMillis, and returns
// the index of the entry at which the batch took effect.
func (a *Applier) applyBatch() (uint64, error) {
	a.decoder.Reset(a.entry.Data)
	a.statuses, a.timeMillis = a.statuses[:0], 0
	header, state := a.decoder.Header, a.transaction.GetState()
	a.recordEntry(&header)
	session, isKnown := state.Sessions[header.Session]
	switch {
	case header.Session == 0:
	case isKnown && header.Sequence == session.Sequence:
		for a.decoder.Next() {
			a.statuses = append(a.statuses, byte(storageapi.StatusOK))
		}
		copy(a.statuses, session.Statuses)
		a.timeMillis = session.TimeMillis
		return session.EntryIndex, nil
	case isKnown && header.Sequence < session.Sequence, !isKnown && header.SeenIndex < state.EvictionIndex:
		// The batch was abandoned, or an evicted session may have applied it.
		a.statuses = append(a.statuses, byte(storageapi.StatusSessionExpired))
		return a.entry.Index, nil
	}
	if header.TimeMillis != 0 {
		state.AdvanceTime(header.TimeMillis, a.entry.Index)
		a.timeMillis = state.TimeMillis
	}
	for a.decoder.Next() {
		status, err := a.applyCommand(&a.decoder.Command, storageapi.NewRevision(a.entry.Index, len(a.statuses)))
		if err != nil {
			return 0, err
		}
		a.statuses = append(a.statuses, byte(status))
		if status == storageapi.StatusOK {
			a.ChangedUsers = append(a.ChangedUsers, a.decoder.Command.User)
		}
	}
	a.CommandCount += len(a.statuses)
	if header.Session != 0 {
		failures := append([]byte(nil), bytes.TrimRight(a.statuses, "\x00")...)
		state.RecordSession(header.Session, engine.BatchOutcome{
			Sequence: header.Sequence, EntryIndex: a.entry.Index, Statuses: failures, TimeMillis: a.timeMillis,
		})
	}
	return a.entry.Index, nil
}

func (a *Applier) applyCommand(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	if !a.transaction.Holds(command.User) || !a.AcceptedUsers.Contains(command.User) {
		return storageapi.StatusWrongRange, nil
	}
	user := a.transaction.GetUser(command.User)
	switch command.Kind {
	case storageapi.CommandCommit:
		if user.IsFenced() {
			return storageapi.StatusErased, nil
		}
		return a.applyUserCommit(command, user.GetRevision(), revision)
	case storageapi.CommandBeginFill, storageapi.CommandResetUser, storageapi.CommandMarkFilled, storageapi.CommandFinishFill,
		storageapi.CommandRemoveLostSpans, storageapi.CommandAddCoverage:
		return a.applyFillCommand(command, revision)
	case storageapi.CommandFinishRecovery, storageapi.CommandAbandonReplicas:
		return a.applyRecoveryStep(command), nil
	case storageapi.CommandRecordDeletions:
		a.transaction.GetState().RecordsDeletions = true
		return storageapi.StatusOK, nil
	case storageapi.CommandSetDefaultsGeneration:
		return a.setDefaultsGeneration(int64(command.Argument)), nil
	case storageapi.CommandSuspendOutdatedRules:
		return storageapi.StatusOK, a.suspendOutdatedRules(command.User, int64(command.Argument), revision)
	case storageapi.CommandAddFeedMark:
		a.transaction.GetState().AddFeedMark(command.Argument, a.entry.Index)
		return storageapi.StatusOK, nil
	case storageapi.CommandFence:
		if !user.IsFenced() {
			a.transaction.Fence(command.User, revision)
			a.removeLostSpans(command.User)
		}
		return storageapi.StatusOK, nil
	case storageapi.CommandSetHold, storageapi.CommandReleaseHold:
		return a.applyHold(command, revision)
	case storageapi.CommandOpenUpload, storageapi.CommandRenewUpload, storageapi.CommandAbortUpload,
		storageapi.CommandReportOrphan, storageapi.CommandForgetUpload, storageapi.CommandAdoptUpload, storageapi.CommandAdoptSharedUpload:
		return a.applyUploadCommand(command, revision)
	case storageapi.CommandPinBlobs, storageapi.CommandRenewPin, storageapi.CommandUnpinBlobs:
		return a.applyPin(command, revision), nil
	default:
		return a.applyChunkFileCommand(command, revision), nil
	}
}
