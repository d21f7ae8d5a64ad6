package archive

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	maxBufferBytes  = 128 << 20
	maxSegmentBytes = 8 << 20
	// maxDroppedUserCount bounds the creations that a Buffer remembers after their commands have left it.
	maxDroppedUserCount = 1 << 18
)

type bufferedCommand struct {
	data []byte
	end  state.HistoryPosition
	// offset is the total size of the commands that were appended before this one.
	offset int64
}

// createdUser is a user whom the command at sequence created.
type createdUser struct {
	sequence uint64
	subject  wire.Subject
}

// Buffer holds the latest applied commands. Every replica keeps one, so that a
// new leader continues the archive without writing a base. It is safe for
// concurrent use.
type Buffer struct {
	mutex     sync.Mutex
	start     state.HistoryPosition
	commands  []bufferedCommand
	sizeBytes int
	endOffset int64
	// limitBytes replaces maxBufferBytes unless it is zero.
	limitBytes int
	// archivedSequence is the largest argument of Trim.
	archivedSequence uint64
	// droppedUsers holds, in order, every unarchived creation after trackedSequence that an overflow has dropped.
	// Without it, a new leader would have to withhold the keys of all users during an outage of the archive.
	droppedUsers    []createdUser
	trackedSequence uint64
}

// Reset empties the buffer of a state that is at mark.
func (b *Buffer) Reset(mark state.HistoryPosition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.start, b.commands, b.sizeBytes = mark, nil, 0
	b.droppedUsers, b.trackedSequence = nil, mark.Sequence
}

// Append retains the command that moved the state to end. A full buffer drops
// its oldest commands.
func (b *Buffer) Append(data []byte, end state.HistoryPosition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.commands = append(b.commands, bufferedCommand{data: data, end: end, offset: b.endOffset})
	b.endOffset += int64(len(data))
	for b.sizeBytes += len(data); b.sizeBytes > cmp.Or(b.limitBytes, maxBufferBytes); {
		b.trackCreations(b.commands[0])
		b.dropOldest()
	}
}

// trackCreations adds the users that dropped has created to droppedUsers, and forgets the oldest beyond the limit.
func (b *Buffer) trackCreations(dropped bufferedCommand) {
	for _, subject := range state.DecodeCreatedSubjects(dropped.data) {
		b.droppedUsers = append(b.droppedUsers, createdUser{sequence: dropped.end.Sequence, subject: subject})
	}
	if excessCount := len(b.droppedUsers) - maxDroppedUserCount; excessCount > 0 {
		b.trackedSequence = b.droppedUsers[excessCount-1].sequence
		b.droppedUsers = b.droppedUsers[excessCount:]
	}
}

// Trim drops the commands up to archivedSequence. It ignores math.MaxUint64, which a
// leader reports that has not yet been given an archive.
func (b *Buffer) Trim(archivedSequence uint64) {
	if archivedSequence == math.MaxUint64 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.archivedSequence = max(b.archivedSequence, archivedSequence)
	for len(b.commands) > 0 && b.start.Sequence < archivedSequence {
		b.dropOldest()
	}
	for len(b.droppedUsers) > 0 && b.droppedUsers[0].sequence <= archivedSequence {
		b.droppedUsers = b.droppedUsers[1:]
	}
}

// GetArchivedSequence returns the largest sequence that any leader has reported as
// archived since this buffer was created.
func (b *Buffer) GetArchivedSequence() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.archivedSequence
}

func (b *Buffer) dropOldest() {
	b.start = b.commands[0].end
	b.sizeBytes -= len(b.commands[0].data)
	b.commands[0] = bufferedCommand{}
	b.commands = b.commands[1:]
}

// UnarchivedUsers are the users that a state has and the archive may lack, until that reaches Sequence.
type UnarchivedUsers struct {
	Sequence uint64
	subjects map[wire.Subject]bool
	// isPartial means that the buffer does not know all creations after the archive's end, so any user may be unarchived.
	isPartial bool
}

// MayContain reports whether the archive may lack subject.
func (u *UnarchivedUsers) MayContain(subject wire.Subject) bool {
	return u.isPartial || u.subjects[subject]
}

// FindUnarchivedUsers returns the users whose creation is not known to be archived, or nil if there
// are none. view must be that of the last appended command.
func (b *Buffer) FindUnarchivedUsers(view *state.View) *UnarchivedUsers {
	b.mutex.Lock()
	trackedSequence, droppedUsers, commands := b.trackedSequence, slices.Clone(b.droppedUsers), slices.Clone(b.commands)
	b.mutex.Unlock()
	archivedSequence := b.getKnownSequence(view)
	users := &UnarchivedUsers{Sequence: view.Mark.Sequence, subjects: map[wire.Subject]bool{}, isPartial: trackedSequence > archivedSequence}
	for _, dropped := range droppedUsers {
		if dropped.sequence > archivedSequence {
			users.subjects[dropped.subject] = true
		}
	}
	for _, buffered := range commands {
		if buffered.end.Sequence <= archivedSequence {
			continue
		}
		for _, subject := range state.DecodeCreatedSubjects(buffered.data) {
			users.subjects[subject] = true
		}
	}
	if !users.isPartial && len(users.subjects) == 0 {
		return nil
	}
	return users
}

// getKnownSequence returns the largest sequence that b or view knows the archive to have held.
func (b *Buffer) getKnownSequence(view *state.View) uint64 {
	return max(view.Archive.Sequence, view.Archive.OriginSequence, b.GetArchivedSequence())
}

// countBytesAfter returns the size of the buffered commands after sequence.
func (b *Buffer) countBytesAfter(sequence uint64) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := max(sequence, b.start.Sequence) - b.start.Sequence; index < uint64(len(b.commands)) {
		return b.endOffset - b.commands[index].offset
	}
	return 0
}

// getMark returns the buffered mark that is nearest to sequence.
func (b *Buffer) getMark(sequence uint64) state.HistoryPosition {
	start, _, _ := b.readSegment(sequence, 0)
	return start
}

// readSegment encodes about limitBytes of the commands after the buffered mark
// that is nearest to sequence.
func (b *Buffer) readSegment(sequence uint64, limitBytes int) (start, end state.HistoryPosition, body []byte) {
	b.mutex.Lock()
	skippedCount := min(max(sequence, b.start.Sequence)-b.start.Sequence, uint64(len(b.commands)))
	if start = b.start; skippedCount > 0 {
		start = b.commands[skippedCount-1].end
	}
	var selected [][]byte
	end, sizeBytes := start, 0
	for _, command := range b.commands[skippedCount:] {
		if sizeBytes >= limitBytes {
			break
		}
		selected, end, sizeBytes = append(selected, command.data), command.end, sizeBytes+len(command.data)
	}
	b.mutex.Unlock()
	const maxLengthPrefixBytes = 4
	body = make([]byte, 0, sizeBytes+maxLengthPrefixBytes*len(selected))
	for _, data := range selected {
		body = wire.AppendBytes(body, data)
	}
	return start, end, body
}
