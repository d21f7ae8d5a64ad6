package engine

import (
	"hash/maphash"
	"sync"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

const (
	// objectKeyBytes is the length of the prefix that the index keys of one object share.
	objectKeyBytes = userKeyBytes + storageapi.ObjectIDBytes
	// maxUserChainSteps is how many changes of its user a lookup of one object
	// visits before it uses objectChains.
	maxUserChainSteps = 128
)

// objectChains links the changes of each object in a writeBuffer. A restore looks up every object
// before it writes it, which with the user's chain alone would take quadratic time. Lookups
// extend the chains, so that writes do not pay for them.
type objectChains struct {
	// mutex is needed because lookups share the partition's read lock.
	mutex sync.Mutex
	// lastByObject and previous are like userChains.lastChange and change.previousOfUser.
	lastByObject map[uint64]uint32
	previous     []uint32
}

func hashObject(key []byte) uint64 {
	return maphash.Bytes(hashSeed, key[:min(len(key), objectKeyBytes)])
}

// visitCandidates passes visit every change that may concern reader, and some others.
func (b *writeBuffer) visitCandidates(reader *cursor, visit func(keyValue)) {
	chains := b.byUser.findSlot(hashUser(reader.user), nil).value
	if reader.objectKey != nil && chains.changeCount > maxUserChainSteps {
		b.visitObjectChain(reader.objectKey, visit)
		return
	}
	if end, isShorter := b.findOlderUpdate(chains, storageapi.GetEntryIndex(reader.minRevision)); isShorter {
		for next := chains.lastUpdate; next != end; next = b.updates[next-1].previousOfUser {
			if index := b.updates[next-1].change; b.changes[index].lastUpdate == next-1 {
				visit(b.getKeyValue(index))
			}
		}
		return
	}
	for next := chains.lastChange; next != 0; next = b.changes[next-1].previousOfUser {
		visit(b.getKeyValue(next - 1))
	}
}

// findOlderUpdate returns the link to the user's last update before firstIndex, if
// the later updates are not more than the user's changes.
func (b *writeBuffer) findOlderUpdate(chains userChains, firstIndex uint64) (link uint32, isFound bool) {
	if firstIndex == 0 {
		return 0, false
	}
	link = chains.lastUpdate
	for stepCount := uint32(0); link != 0 && b.updates[link-1].logIndex >= firstIndex; stepCount++ {
		if stepCount == chains.changeCount {
			return 0, false
		}
		link = b.updates[link-1].previousOfUser
	}
	return link, true
}

func (b *writeBuffer) visitObjectChain(objectKey []byte, visit func(keyValue)) {
	chains := &b.objects
	chains.mutex.Lock()
	defer chains.mutex.Unlock()
	if chains.lastByObject == nil {
		chains.lastByObject = make(map[uint64]uint32, len(b.changes))
	}
	for index := uint32(len(chains.previous)); int(index) < len(b.changes); index++ {
		hash := hashObject(b.getKeyValue(index).key)
		chains.previous = append(chains.previous, chains.lastByObject[hash])
		chains.lastByObject[hash] = index + 1
	}
	for next := chains.lastByObject[hashObject(objectKey)]; next != 0; next = chains.previous[next-1] {
		visit(b.getKeyValue(next - 1))
	}
}
