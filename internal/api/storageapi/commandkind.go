package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// CommandKind is the type of a Command. Its values are stored, so new ones are appended.
type CommandKind uint8

// The kinds of commands.
const (
	CommandCommit CommandKind = iota + 1
	CommandFence
	// CommandBeginChunkFiles starts an upload to chunk files. Its revision is the handle.
	CommandBeginChunkFiles
	// CommandAbortChunkFiles ends the upload with Upload.Handle.
	CommandAbortChunkFiles

	// The kinds below need wire.ClusterVersion2.

	// CommandOpenUpload makes an upload known, so that a commit may refer to it.
	CommandOpenUpload
	// CommandRenewUpload adds volumes to an open upload, and restarts its timeout.
	CommandRenewUpload
	// CommandAbortUpload queues the deletion of an upload that was not committed.
	// Unless Argument is zero, the upload must still be at that revision.
	CommandAbortUpload
	// CommandReportOrphan reports chunks that were found in a volume. An upload that
	// was never opened is aborted for good.
	CommandReportOrphan
	// CommandForgetUpload reports that the chunks of an upload have been deleted from
	// the volumes that it had at revision Argument.
	CommandForgetUpload
	// CommandSetHold and CommandReleaseHold take effect unless the user's hold has
	// been changed by a command with a higher Argument.
	CommandSetHold
	CommandReleaseHold
	// CommandPinBlobs keeps every blob that is live now until CommandUnpinBlobs with
	// the same Argument, or until CommandRenewPin has been absent for the upload timeout.
	CommandPinBlobs
	CommandRenewPin
	CommandUnpinBlobs
	// CommandCloseChunkFiles makes the partition refuse CommandBeginChunkFiles.
	CommandCloseChunkFiles
	// CommandFinishMigration reports that nothing refers to a chunk file any more.
	CommandFinishMigration

	// CommandAdoptUpload is CommandOpenUpload for an upload whose chunks are already in
	// volumes. It needs wire.ClusterVersion3.
	CommandAdoptUpload
	// CommandAdoptSharedUpload is CommandAdoptUpload, but also opens an adopted upload again while its owner refers
	// to it, so that a second record can. It needs wire.ClusterVersion6.
	CommandAdoptSharedUpload
)

// getPermittedRoles returns who may send a command of the kind.
func (k CommandKind) getPermittedRoles() wire.Role {
	if k.liftsGuard() {
		return wire.RoleKey
	}
	switch k {
	case CommandBeginFill, CommandResetUser, CommandMarkFilled, CommandFinishFill, CommandRecordDeletions, CommandRemoveLostSpans, CommandAddCoverage,
		CommandSuspendOutdatedRules:
		return 0 // The leader proposes these itself.
	case CommandFence, CommandSetHold, CommandReleaseHold, CommandReportOrphan:
		return wire.RoleKey
	case CommandAdoptUpload, CommandAdoptSharedUpload, CommandForgetUpload, CommandPinBlobs, CommandRenewPin, CommandUnpinBlobs, CommandCloseChunkFiles, CommandFinishMigration:
		return wire.RoleStorage
	default:
		return wire.AllRoles
	}
}

// GetPermittedRoles returns who may send the command.
func (c *Command) GetPermittedRoles() wire.Role {
	if c.IsRepair {
		return wire.RoleStorage
	}
	for index := range c.Mutations {
		operation := c.Mutations[index].Operation
		if operation >= OperationRelocate && operation <= OperationDeleteRetained || operation >= OperationStage && operation <= OperationStampConfig {
			return wire.RoleStorage | wire.RoleKey
		}
	}
	return c.Kind.getPermittedRoles()
}

// IsPin reports whether the command concerns a pin. Its User only selects the partition.
func (k CommandKind) IsPin() bool { return k >= CommandPinBlobs && k <= CommandUnpinBlobs }

// IsAdoption reports whether the command opens an upload whose chunks are already in volumes.
func (k CommandKind) IsAdoption() bool {
	return k == CommandAdoptUpload || k == CommandAdoptSharedUpload
}

// hasUpload and hasArgument say which fields of a Command are encoded.
func (k CommandKind) hasUpload() bool {
	return (k >= CommandOpenUpload && k <= CommandForgetUpload) || k.IsAdoption()
}

func (k CommandKind) hasArgument() bool {
	return (k >= CommandOpenUpload && k <= CommandFinishMigration) || k.liftsGuard() || k == CommandSetDefaultsGeneration || k == CommandAddFeedMark ||
		k == CommandSuspendOutdatedRules
}
