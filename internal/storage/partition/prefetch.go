package partition

import (
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

var _ multiraft.Prefetcher = (*replica)(nil)

// PrefetchEntry starts the index reads that applying data will need. They then overlap with each other
// and with the log's sync, instead of delaying every user of the partition one after another.
func (r *replica) PrefetchEntry(data []byte) {
	if !r.server.engine.ExceedsMemory() {
		return
	}
	decoder := batchDecoderPool.Get().(*storageapi.BatchDecoder)
	defer batchDecoderPool.Put(decoder)
	for decoder.Reset(data); decoder.Next(); {
		visitIndexReads(&decoder.Command, func(kind engine.EntryKind, prefix []byte) {
			r.server.engine.PrefetchIndex(kind, decoder.Command.User, prefix)
		})
	}
}

// visitIndexReads passes visit the keys and prefixes that applying command reads for a user who is not held.
func visitIndexReads(command *storageapi.Command, visit func(kind engine.EntryKind, prefix []byte)) {
	if command.Kind != storageapi.CommandCommit {
		if command.Upload.ID != (blobapi.UploadID{}) {
			visit(engine.KindUpload, command.Upload.ID[:])
		}
		return
	}
	for _, condition := range command.Conditions {
		visit(engine.KindRecord, condition.Key)
	}
	for index := range command.FinishedUploads {
		visit(engine.KindUpload, command.FinishedUploads[index].ID[:])
	}
	// The other operations that read a record come with a condition on it.
	for index := range command.Mutations {
		if mutation := &command.Mutations[index]; mutation.Operation == storageapi.OperationDeletePrefix {
			visit(engine.KindRecord, mutation.Key)
		}
	}
}
