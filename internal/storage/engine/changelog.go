package engine

import "github.com/harbornote/shredstore/internal/api/wire"

const (
	// A scan for changes filters the user's entries by revision. Once it has had to
	// skip more than maxSkippedEntries, the user gets a change log.
	maxSkippedEntries = 1024
	maxChangeLogs     = 16
	maxChangeLogBytes = 256 << 10
)

// changeLog holds every change to one user's records after startIndex. It is only
// a cache, so it is dropped when it is full.
type changeLog struct {
	startIndex uint64
	changes    *writeBuffer
}

func (p *Partition) trackChanges(user wire.StorageID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.changeLogs[user] != nil {
		return
	}
	if p.changeLogs == nil {
		p.changeLogs = make(map[wire.StorageID]*changeLog)
	}
	for evicted := range p.changeLogs {
		if len(p.changeLogs) >= maxChangeLogs {
			delete(p.changeLogs, evicted)
		}
	}
	p.changeLogs[user] = &changeLog{startIndex: p.state.AppliedIndex, changes: newWriteBuffer(0)}
}

func (p *Partition) logChange(user wire.StorageID, indexKey, value []byte) {
	log := p.changeLogs[user]
	if log == nil {
		return
	}
	log.changes.set(indexKey, value)
	if log.changes.getSizeBytes() > maxChangeLogBytes {
		delete(p.changeLogs, user)
	}
}
