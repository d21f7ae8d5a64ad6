package engine

import (
	"bytes"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Hold is the last change to a user's legal hold.
type Hold struct {
	IsHeld bool
	// Sequence orders the changes.
	Sequence uint64
}

// decodeHold returns the zero Hold for an absent entry.
func decodeHold(entry *Entry) (Hold, error) {
	if entry.Revision == 0 {
		return Hold{}, nil
	}
	decoder := wire.NewDecoder(entry.Inline)
	hold := Hold{IsHeld: decoder.Bool(), Sequence: decoder.Uvarint()}
	return hold, finishDecoding(decoder, "hold")
}

// SetHold changes the hold of user, unless the last change has a higher sequence.
func (t Transaction) SetHold(user wire.StorageID, revision uint64, hold Hold) error {
	entry, err := t.GetEntry(KindHold, user, nil)
	if err != nil {
		return err
	}
	if last, err := decodeHold(&entry); err != nil || last.Sequence > hold.Sequence || last == hold {
		return err
	}
	t.PutEntry(KindHold, user, nil, &Entry{Revision: revision, Inline: wire.AppendUvarint(wire.AppendBool(nil, hold.IsHeld), hold.Sequence)})
	users := t.partition.users
	if hold.IsHeld {
		users[user] |= userHeldBit
	} else if users[user] &^= userHeldBit; users[user] == 0 {
		delete(users, user)
	}
	return nil
}

// visitUserBits passes visit each userHeldBit and userCountedBit of the users who are not fenced.
func (v *View) visitUserBits(visit func(wire.StorageID, UserState)) error {
	return v.VisitEntries(KindHold, wire.StorageID{}, 0, false, func(item *Item) error {
		if bytes.Equal(item.Key, usageCounterKey) {
			visit(item.User, userCountedBit)
		}
		if len(item.Key) > 0 {
			return nil
		}
		hold, err := decodeHold(&item.Entry)
		if hold.IsHeld {
			visit(item.User, userHeldBit)
		}
		return err
	})
}
