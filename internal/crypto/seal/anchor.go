package seal

// Anchor identifies the cluster's certificate authority. A key node keeps it in its
// seal store, which outlasts its data directory. It follows the cluster ID in the
// label of the identity.
type Anchor = [16]byte

const anchorOffset = 16

// GetAnchor returns the value passed to SetAnchor, or zero.
func (s *Store) GetAnchor() Anchor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.findIdentity(); current != nil {
		return Anchor(current.label[anchorOffset:])
	}
	return Anchor{}
}

// SetAnchor atomically adds anchor to the store's identity.
func (s *Store) SetAnchor(anchor Anchor) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.findIdentity()
	if current == nil {
		return errNoIdentity
	}
	next := record{number: current.number, label: current.label, secret: current.secret.Clone()}
	copy(next.label[anchorOffset:], anchor[:])
	if current == &s.records[identitySlots[0]] {
		return s.writeRecord(identitySlots[1], next)
	}
	return s.writeRecord(identitySlots[0], next)
}
