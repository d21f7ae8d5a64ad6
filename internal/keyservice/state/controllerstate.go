package state

import "github.com/harbornote/shredstore/internal/api/keyapi"

const controllerStatePrefix = 0x73 // Value: controllerStateRecord in JSON.

type controllerStateRecord struct {
	keyapi.ControllerState
	Incarnation uint64 `json:"incarnation"`
}

// SaveControllerState replaces the saved state, unless that is later, as it can be when
// the command comes from a deposed controller leader.
type SaveControllerState struct {
	keyapi.ControllerState
}

func (c *SaveControllerState) apply(tx *transaction) (any, error) {
	saved, _, err := readJSON[controllerStateRecord](tx.store, []byte{controllerStatePrefix})
	if err != nil || (saved.Incarnation == tx.next.Incarnation && saved.LogIndex > c.LogIndex) {
		return nil, err
	}
	return nil, tx.setJSON([]byte{controllerStatePrefix}, controllerStateRecord{c.ControllerState, tx.next.Incarnation})
}

func (tx *transaction) markControllerStateOutdated() error {
	saved, exists, err := readJSON[controllerStateRecord](tx.store, []byte{controllerStatePrefix})
	if err != nil || !exists {
		return err
	}
	saved.MayBeOutdated = true
	return tx.setJSON([]byte{controllerStatePrefix}, saved)
}

// GetControllerState returns the state of the latest SaveControllerState, or zero.
func (s *State) GetControllerState() (keyapi.ControllerState, error) {
	saved, _, err := readJSON[controllerStateRecord](s.store, []byte{controllerStatePrefix})
	return saved.ControllerState, err
}
