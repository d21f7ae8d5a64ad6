package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
)

var _ statemachine.Prefetcher = (*replica)(nil)

// PrefetchEntry starts the index reads that applying data will need. They then overlap with each other
// and with the log's sync, instead of delaying every user of the partition one after another.
func (r *replica) PrefetchEntry(data []byte) {
	if !r.server.engine.ExceedsMemory() {
		return
	}
	decoder := batchDecoderPool.Get().(*storageapi.BatchDecoder)
	defer batchDecoderPool.Put(decoder)
	for decoder.Reset(data); decoder.Next(); {
		state.VisitIndexReads(&decoder.Command, func(kind engine.EntryKind, prefix []byte) {
			r.server.engine.PrefetchIndex(kind, decoder.Command.User, prefix)
		})
	}
}
