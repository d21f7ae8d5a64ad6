package storageapi

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ErrAwaitingRestore means that a re-created partition has not been filled with the
// user yet. Nothing changed, and the running restore takes that user next.
var ErrAwaitingRestore = fmt.Errorf("the user has not been restored yet: %w", wire.ErrOverloaded)

// The commands with which a leader fills its partition. Each takes the fields of
// Command.Fill that it names, and needs wire.ClusterVersion3. All but the first fail
// with StatusConditionFailed unless Revision is that of the partition's active fill.
const (
	// CommandBeginFill selects BackupID, Sources and Dates. If the partition was being filled
	// from another backup, no user is done any more.
	CommandBeginFill CommandKind = iota + 32
	// CommandResetUser deletes what earlier backups have left of User. StatusDeferred
	// means that it must be repeated.
	CommandResetUser
	// CommandMarkFilled adds Done to the users that are done, gives those that were not their part of
	// LostSpans, and replaces Report.
	CommandMarkFilled
	// CommandFinishFill ends the fill, if every user is done, and replaces Report.
	CommandFinishFill
)

// The commands with which the controller lifts a guard of an incarnation. Their User only selects the
// partition. They fail with StatusConditionFailed unless Argument is the partition's incarnation order,
// which is zero below wire.ClusterVersion3.
const (
	// CommandFinishRecovery clears RecoveryState.IsRecovering.
	CommandFinishRecovery CommandKind = iota + CommandFinishFill + 1
	// CommandAbandonReplicas sets RecoveryState.AreReplicasAbandoned.
	CommandAbandonReplicas
)

// CommandRecordDeletions lets a partition in its first incarnation evaluate NewUnchangedCondition from
// now on. Its User only selects the partition. It needs wire.ClusterVersion4.
const CommandRecordDeletions = CommandAbandonReplicas + 1

// CommandRemoveLostSpans subtracts the LostSpans of Command.Fill from the partition's, during or after
// a fill. Its User only selects the partition. It needs wire.ClusterVersion4.
const CommandRemoveLostSpans = CommandRecordDeletions + 1

// CommandAddCoverage adds the Coverage of each of the Sources of Command.Fill to the partition's, after the merge
// of a returned replica. Its User only selects the partition. It needs wire.ClusterVersion5.
const CommandAddCoverage = CommandRemoveLostSpans + 1

func (k CommandKind) liftsGuard() bool {
	return k == CommandFinishRecovery || k == CommandAbandonReplicas
}

// The flags in the first byte of an encoded RecoveryState.
const (
	fillActiveFlag byte = 1 << iota
	fillRecoveringFlag
	fillAbandonedFlag
	fillTermsFlag
	fillLostSpansFlag
	fillCoverageFlag
	fillDatesFlag
)

// IsFill reports whether the command has a RecoveryState.
func (k CommandKind) IsFill() bool {
	return k >= CommandBeginFill && k <= CommandFinishFill || k == CommandRemoveLostSpans || k == CommandAddCoverage
}

// RecoveryState says how the current incarnation of a partition got its first contents: from a
// backup, or from a surviving replica. It is part of the partition's replicated state,
// and its slices are never modified in place.
type RecoveryState struct {
	// IsActive is set from the re-creation of the partition until CommandFinishFill.
	IsActive bool
	// IsRecovering means that the contents are a survivor's, and may still lack fences and holds.
	IsRecovering bool
	// AreReplicasAbandoned means that no replica of an earlier incarnation is expected back, so
	// a sweep may delete the chunks that the partition does not know.
	AreReplicasAbandoned bool
	// BackupID is empty, and Revision zero, before the first CommandBeginFill.
	BackupID string
	Revision Revision
	// HasLeftovers means that the partition may hold records of another backup.
	HasLeftovers bool
	// Done holds the users that an active fill has completed, in order.
	Done []wire.Range
	// Report is the result of the restore for Done, or once that has ended for all users. GetCoverage reads its damaged ranges.
	Report []byte
	// Sources describe the histories from which the contents were copied.
	Sources []FillSource
	// The contents were copied after StartRevision, and before EndRevision.
	StartRevision, EndRevision Revision
	// LostSpans is where the backup was unreadable, so that an absent record or config may have existed. It
	// needs wire.ClusterVersion4. After a split it also has spans outside the partition's range.
	LostSpans SpanSet
	// Dates, only in a CommandBeginFill, is that of the backup. It needs wire.ClusterVersion5.
	Dates DateHistory
}

// FillSource says that the users of Range were copied as of Position.
type FillSource struct {
	Range wire.Range
	// PartitionPosition.Incarnation is a result of placement.GetIncarnationOrder.
	Position PartitionPosition
	// Term is the Raft term of the entry at Position, and needs wire.ClusterVersion4. If it is zero,
	// a backup may also have copied later entries.
	Term uint64
	// Coverage is that of the copied state. It needs wire.ClusterVersion5, and otherwise follows from Position.
	Coverage Coverage
}

// FindSource returns the source of user.
func (f *RecoveryState) FindSource(user wire.StorageID) (source FillSource, exists bool) {
	index := slices.IndexFunc(f.Sources, func(source FillSource) bool { return source.Range.Contains(user) })
	if index < 0 {
		return source, false
	}
	return f.Sources[index], true
}

// GetFilledIndex returns an index up to which a user had only the fill's contents, given the
// revision of the user's first write during a fill, or zero.
func (f *RecoveryState) GetFilledIndex(firstWrite Revision) uint64 {
	switch {
	case firstWrite > f.StartRevision:
		return GetEntryIndex(firstWrite) - 1
	case f.IsActive:
		return GetEntryIndex(AnyRevision)
	default:
		return GetEntryIndex(f.EndRevision)
	}
}

// IsAwaited reports whether user must not be served yet.
func (f *RecoveryState) IsAwaited(user wire.StorageID) bool {
	if !f.IsActive {
		return false
	}
	index, isStart := slices.BinarySearchFunc(f.Done, user, func(done wire.Range, user wire.StorageID) int { return done.Start.Compare(user) })
	return !isStart && (index == 0 || !f.Done[index-1].Contains(user))
}

// NewFillCondition returns the condition that the commit's user is awaited by the fill at
// fillRevision. It must be the last of Commit.Conditions.
func NewFillCondition(fillRevision Revision) Condition { return Condition{Revision: fillRevision} }

// IsFill reports whether the condition is a result of NewFillCondition.
func (c Condition) IsFill() bool { return len(c.Key) == 0 && !c.Prefix && c.Revision != 0 }

func (f *RecoveryState) encodeFlags() (flags byte) {
	if f.IsActive {
		flags |= fillActiveFlag
	}
	if f.IsRecovering {
		flags |= fillRecoveringFlag
	}
	if f.AreReplicasAbandoned {
		flags |= fillAbandonedFlag
	}
	if slices.ContainsFunc(f.Sources, func(source FillSource) bool { return source.Term != 0 }) {
		flags |= fillTermsFlag
	}
	if slices.ContainsFunc(f.Sources, func(source FillSource) bool { return len(source.Coverage) > 0 }) {
		flags |= fillCoverageFlag
	}
	if len(f.LostSpans) > 0 {
		flags |= fillLostSpansFlag
	}
	if f.Dates.LastMillis != 0 {
		flags |= fillDatesFlag
	}
	return flags
}

// Append encodes the fill. The encoding is part of the disk formats.
func (f *RecoveryState) Append(buffer []byte) []byte {
	flags := f.encodeFlags()
	buffer = wire.AppendUvarint(wire.AppendString(append(buffer, flags), f.BackupID), f.Revision)
	buffer = wire.AppendBytes(wire.AppendBool(buffer, f.HasLeftovers), f.Report)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, f.StartRevision), f.EndRevision)
	buffer = wire.AppendUvarint(buffer, uint64(len(f.Done)))
	for _, done := range f.Done {
		buffer = done.Append(buffer)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(f.Sources)))
	for _, source := range f.Sources {
		buffer = wire.AppendUvarint(wire.AppendUvarint(source.Range.Append(buffer), source.Position.Incarnation), source.Position.Index)
		if flags&fillTermsFlag != 0 {
			buffer = wire.AppendUvarint(buffer, source.Term)
		}
		if flags&fillCoverageFlag != 0 {
			buffer = source.Coverage.Append(buffer)
		}
	}
	if flags&fillLostSpansFlag != 0 {
		buffer = f.LostSpans.appendTo(buffer)
	}
	if flags&fillDatesFlag != 0 {
		buffer = f.Dates.Unused.Append(wire.AppendUvarint(buffer, uint64(f.Dates.LastMillis)))
	}
	return buffer
}

// DecodeRecoveryState decodes the output of RecoveryState.Append, without aliasing the input.
func DecodeRecoveryState(decoder *wire.Decoder) RecoveryState {
	const rangeBytes = 2 * len(wire.StorageID{})
	flags := decoder.Byte()
	fill := RecoveryState{
		IsActive: flags&fillActiveFlag != 0, IsRecovering: flags&fillRecoveringFlag != 0, AreReplicasAbandoned: flags&fillAbandonedFlag != 0,
		BackupID: decoder.Text(), Revision: decoder.Uvarint(),
		HasLeftovers: decoder.Bool(), Report: bytes.Clone(decoder.Bytes()),
		StartRevision: decoder.Uvarint(), EndRevision: decoder.Uvarint(),
	}
	for range decoder.Count(rangeBytes) {
		fill.Done = append(fill.Done, decoder.Range())
	}
	for range decoder.Count(rangeBytes) {
		source := FillSource{Range: decoder.Range(), Position: PartitionPosition{Incarnation: decoder.Uvarint(), Index: decoder.Uvarint()}}
		if flags&fillTermsFlag != 0 {
			source.Term = decoder.Uvarint()
		}
		if flags&fillCoverageFlag != 0 {
			source.Coverage = DecodeCoverage(decoder)
		}
		fill.Sources = append(fill.Sources, source)
	}
	if flags&fillLostSpansFlag != 0 {
		fill.LostSpans = decodeSpanSet(decoder)
	}
	if flags&fillDatesFlag != 0 {
		fill.Dates = DateHistory{LastMillis: int64(decoder.Uvarint()), Unused: DecodeDateRange(decoder)}
	}
	return fill
}
