package engine

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/ringcache"
)

// newPayloadCache returns the cache of small payloads by address. The payload at an
// address never changes, so nothing is ever invalidated.
func newPayloadCache(config Config) *ringcache.Cache {
	const bytesPerSlot = 256
	return ringcache.New(config.IndexCacheBytes, bytesPerSlot)
}

func (a Address) getCacheKey() ringcache.Key { return ringcache.Key{Scope: uint64(a)} }

// CachePayload keeps a small payload in memory for ReadCachedRecord.
func (e *Engine) CachePayload(address Address, meta, value []byte) {
	if length := len(meta) + len(value); length > 0 && length <= ringcache.MaxItemBytes {
		e.payloadCache.Set(address.getCacheKey(), meta, value)
	}
}

// ReadCachedRecord is ReadRecord, with the value, if the payload is in memory. It
// says nothing about the copy on disk.
func (e *Engine) ReadCachedRecord(item *Item, scratch *[]byte) (_ storageapi.Record, isCached bool) {
	*scratch, isCached = e.payloadCache.AppendValue((*scratch)[:0], item.Pointer.Address.getCacheKey())
	if !isCached || len(*scratch) != item.Pointer.GetLength(true) || item.Pointer.verifyPayload(*scratch) != nil {
		return storageapi.Record{}, false
	}
	return item.newRecord(*scratch, true), true
}

// StartRead asks the kernel to load a payload that is not in memory, and does not
// wait for it, so that one goroutine can keep several disk reads in flight.
// ReadRecord reports any error.
func (e *Engine) StartRead(pointer Pointer) {
	length := pointer.GetLength(true)
	if length == 0 || e.payloadCache.Contains(pointer.Address.getCacheKey()) {
		return
	}
	source := e.values.findSource(pointer.Address.getSegment())
	offset, err := source.locatePayload(pointer.Address)
	switch {
	case err != nil:
	case source.pack == nil:
		source.log.StartRead(source.segment, offset, length)
	default:
		source.pack.startRead(offset, length)
	}
}
