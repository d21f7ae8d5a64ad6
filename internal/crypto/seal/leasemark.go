package seal

// GetLeaseMark returns the largest argument of RaiseLeaseMark, or zero.
func (s *Store) GetLeaseMark() (minutes uint8) {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	if current := s.findIdentity(); current != nil {
		return uint8(current.number >> incarnationBitCount)
	}
	return 0
}

// RaiseLeaseMark durably records that gateways may get leases of up to minutes. A key service that
// has lost part of its history learns that from the stores. Release 0.5.0 cannot use the store afterwards.
func (s *Store) RaiseLeaseMark(minutes uint8) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.GetLeaseMark()
	if previous >= minutes {
		return nil
	}
	return s.writeIdentity(func(identity *record) { identity.number += uint64(minutes-previous) << incarnationBitCount })
}
