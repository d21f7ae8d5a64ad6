package engine

import "github.com/harbornote/shredstore/internal/api/wire"

// UserState is what every operation must know about a user. It is kept in memory
// for users with a fence, a config, a hold or a usage counter.
type UserState uint64

const (
	userFencedBit  UserState = 1 << 63
	userHeldBit    UserState = 1 << 62
	userCountedBit UserState = 1 << 61
)

// IsFenced reports whether the user has been erased.
func (s UserState) IsFenced() bool { return s&userFencedBit != 0 }

// IsHeld reports whether the user's replaced records must be retained.
func (s UserState) IsHeld() bool { return s&userHeldBit != 0 }

func (s UserState) hasUsageCounter() bool { return s&userCountedBit != 0 }

// GetRevision returns the revision of the fence, or else that of the config.
func (s UserState) GetRevision() uint64 {
	return uint64(s &^ (userFencedBit | userHeldBit | userCountedBit))
}

func encodeUser(buffer []byte, state UserState, config []byte) []byte {
	return append(wire.AppendBool(wire.AppendUvarint(buffer, state.GetRevision()), state.IsFenced()), config...)
}

func decodeUser(value []byte) (state UserState, config []byte, err error) {
	decoder := wire.NewDecoder(value)
	state = UserState(decoder.Uvarint())
	if decoder.Bool() {
		state |= userFencedBit
	}
	config = decoder.Next(decoder.Remaining())
	return state, config, finishDecoding(decoder, "user state")
}
