package state

import (
	"bytes"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// assumesLostConfig reports whether command relies on the default settings, although its user may have had
// others. Only a restore can write a config then, because a gateway must first read it.
func (a *Applier) assumesLostConfig(command *storageapi.Command) bool {
	return command.ConfigRevision == 0 && len(command.NewConfig) == 0 &&
		a.transaction.GetState().Fill.LostSpans.Overlaps(storageapi.NewConfigSpan(command.User))
}

func (a *Applier) removeLostSpans(user wire.StorageID) {
	if fill, span := &a.transaction.GetState().Fill, storageapi.NewPrefixSpan(user, nil); fill.LostSpans.Overlaps(span) {
		fill.LostSpans = fill.LostSpans.Subtract(storageapi.SpanSet{span})
	}
}

func deletesLostSpans(command *storageapi.Command) bool {
	return command.IsInternal && len(command.Mutations) > 0 && command.Mutations[0].Operation == storageapi.OperationDelete &&
		bytes.Equal(command.Mutations[0].Key, storageapi.LostSpansKey[:])
}

// replaceLostSpans sets the lost spans of the users that change newly completes to those in change. It drops the
// spans that a restore from another backup has left for them.
func replaceLostSpans(fill, change *storageapi.RecoveryState) {
	if len(fill.LostSpans)+len(change.LostSpans) == 0 {
		return
	}
	var completed []wire.Range
	for _, users := range change.Done {
		completed = append(completed, users.ListGaps(fill.Done)...)
	}
	kept := fill.LostSpans.Subtract(storageapi.NewRangeSpans(completed...))
	fill.LostSpans = storageapi.JoinSpans(slices.Concat(kept, change.LostSpans.SelectUsers(completed...))...)
}
