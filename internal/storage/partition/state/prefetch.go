package state

import (
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// VisitIndexReads passes visit the keys and prefixes that applying command reads for a user who is not held.
func VisitIndexReads(command *storageapi.Command, visit func(kind engine.EntryKind, prefix []byte)) {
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
		mutation := &command.Mutations[index]
		keepsName := mutation.Operation == storageapi.OperationDelete && len(mutation.Key) == storageapi.ObjectIDBytes && len(command.Conditions) == 0
		if keepsName || mutation.Operation == storageapi.OperationDeletePrefix {
			visit(engine.KindRecord, mutation.Key)
		}
	}
}
