package archive

import (
	"encoding/binary"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestOnlyUsersAfterTheKnownEndOfTheArchiveAreUnarchived(t *testing.T) {
	const startSequence = 10
	subjects := []wire.Subject{{1}, {2}}
	buffer, view := new(Buffer), &state.View{Control: new(state.Control)}
	view.Mark.Sequence = startSequence
	buffer.Reset(view.Mark)
	for _, subject := range subjects {
		update := &keytree.Update{Shape: keytree.Shape{FanoutBits: 4, Depth: 2}, BaseRoot: keytree.Version{1}, Users: []keytree.UserEntry{{Subject: subject}}}
		data := state.Encode(&state.CreateUsers{Update: update})
		view.Mark = view.Mark.Advance(data)
		buffer.Append(data, view.Mark)
	}
	if !buffer.FindUnarchivedUsers(view).MayContain(wire.Subject{3}) {
		t.Error("a user from before the buffer's start counts as archived, although no sequence is known to be")
	}
	view.Archive.Sequence = startSequence + 1
	if users := buffer.FindUnarchivedUsers(view); users.MayContain(subjects[0]) || !users.MayContain(subjects[1]) {
		t.Errorf("users = %+v, expected only the second", users)
	}
	buffer.Trim(view.Mark.Sequence)
	if users := buffer.FindUnarchivedUsers(view); users != nil {
		t.Errorf("users = %+v after the archive has reached the last command, expected nil", users)
	}
}

func TestOverflowWithholdsOnlyUnarchivedUsers(t *testing.T) {
	const batchUserCount = 1 << 12
	buffer, view := &Buffer{limitBytes: 1}, &state.View{Control: new(state.Control)}
	var userCount uint64
	getSubject := func(index uint64) (subject wire.Subject) {
		binary.BigEndian.PutUint64(subject[:], index)
		return subject
	}
	createBatch := func() {
		update := &keytree.Update{Shape: keytree.Shape{FanoutBits: 4, Depth: 2}, BaseRoot: keytree.Version{1}}
		for range batchUserCount {
			update.Users = append(update.Users, keytree.UserEntry{Subject: getSubject(userCount)})
			userCount++
		}
		data := state.Encode(&state.CreateUsers{Update: update})
		view.Mark = view.Mark.Advance(data)
		buffer.Append(data, view.Mark)
	}
	createBatch()
	view.Archive.Sequence = view.Mark.Sequence
	archived, unarchived := getSubject(0), getSubject(userCount)

	for range maxDroppedUserCount / batchUserCount {
		createBatch()
	}
	if users := buffer.FindUnarchivedUsers(view); users.MayContain(archived) || !users.MayContain(unarchived) {
		t.Fatalf("MayContain is %t for an archived user and %t for an unarchived one, expected false and true",
			users.MayContain(archived), users.MayContain(unarchived))
	}
	createBatch()
	if !buffer.FindUnarchivedUsers(view).MayContain(unarchived) {
		t.Error("an unarchived user counts as archived after more than maxDroppedUserCount creations")
	}
	buffer.Trim(view.Mark.Sequence)
	if users := buffer.FindUnarchivedUsers(view); users != nil || len(buffer.droppedUsers) != 0 {
		t.Errorf("%d dropped users remain after the archive has reached the last command, expected none", len(buffer.droppedUsers))
	}
}
