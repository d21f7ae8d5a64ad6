package archive

import (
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
