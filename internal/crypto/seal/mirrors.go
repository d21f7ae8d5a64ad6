package seal

// GetMirrorGeneration returns the largest argument of RaiseMirrorGeneration, or zero.
func (s *Store) GetMirrorGeneration() uint64 {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	if current := s.findIdentity(); current != nil {
		return current.number >> mirrorGenerationShift
	}
	return 0
}

// RaiseMirrorGeneration durably records that the key archive's mirrors of generation, which has at most
// 40 bits, may hold the only copy of a user's key, or may lack one. A recovery with this store then needs
// an archive of at least that generation. Release 0.5.0 cannot use the store afterwards.
func (s *Store) RaiseMirrorGeneration(generation uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.GetMirrorGeneration() >= generation {
		return nil
	}
	return s.writeIdentity(func(identity *record) {
		identity.number = generation<<mirrorGenerationShift | identity.number&(1<<mirrorGenerationShift-1)
	})
}
