package archive

import (
	"slices"
	"sync"
)

// maxSharedSignatureCount covers the segments by which a mirror usually trails the repository.
const maxSharedSignatureCount = 8

// SharedSignatures lets the writers of one term hash and sign each segment once. The name of a segment has the
// marks of its ends, so within one history it determines the body. The zero value is empty.
type SharedSignatures struct {
	mutex sync.Mutex
	// recent is ordered oldest first.
	recent []sharedSignature
}

type sharedSignature struct {
	name string
	get  func() ([]byte, error)
}

// signSegment returns the result of sign, or of another writer's call for the same name. A nil s shares nothing.
func (s *SharedSignatures) signSegment(name string, sign func() ([]byte, error)) ([]byte, error) {
	if s == nil {
		return sign()
	}
	if signature, err := s.findOrAdd(name, sign)(); err == nil && signature != nil {
		return signature, nil
	}
	return sign() // A failure, or the absence of a signature before an upgrade, may have ended.
}

func (s *SharedSignatures) findOrAdd(name string, sign func() ([]byte, error)) func() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.recent, func(shared sharedSignature) bool { return shared.name == name }); index >= 0 {
		return s.recent[index].get
	}
	if len(s.recent) == maxSharedSignatureCount {
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	s.recent = append(s.recent, sharedSignature{name: name, get: sync.OnceValues(sign)})
	return s.recent[len(s.recent)-1].get
}
