package export

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// MaxAttemptCount bounds the commits for one object that concurrent requests of its user make fail.
const MaxAttemptCount = 200

// ErrUnordered means that an object was left as it is, because its replacement is not proved to be newer.
var ErrUnordered = errors.New("it is unknown which copy of the object is the newer")

// CommitFunc applies a commit.
type CommitFunc func(context.Context, *storageapi.Commit) error

// ObjectState is what a partition's index has of one object as of the entry at Index.
type ObjectState struct {
	Index uint64
	// TombstoneHorizon is the index up to which deletions may be missing from Records.
	TombstoneHorizon uint64
	// Records include deletions. They have their stamps, and lack Meta and Value.
	Records []storageapi.Record
}

// KnowsChangesAfter reports whether Records shows every change in the entries after index.
func (s *ObjectState) KnowsChangesAfter(index uint64) bool {
	return s.TombstoneHorizon <= index && index <= s.Index
}

// CommitIfUnchanged applies commit only while the object's versions are in a state that check accepts, and
// otherwise returns the error of check. That must also refuse a state in which a condition of commit fails.
func CommitIfUnchanged(ctx context.Context, target Target, objectID []byte, commit *storageapi.Commit, check func(*ObjectState) error, apply CommitFunc) error {
	for range MaxAttemptCount {
		state, err := target.ReadObjectState(commit.User, objectID)
		if err == nil {
			err = check(&state)
		}
		if err != nil {
			return err
		}
		guarded := *commit
		guarded.Conditions = append(slices.Clip(commit.Conditions), storageapi.NewUnchangedCondition(objectID, state.Index))
		if err := apply(ctx, &guarded); !errors.Is(err, storageapi.ErrConditionFailed) {
			return err
		}
	}
	return ErrUnordered
}

// NewPut returns the mutation that restores record, which may be a retained one.
func NewPut(record *storageapi.Record) storageapi.Mutation {
	put := storageapi.Mutation{
		Key: storageapi.GetOriginalKey(record.Key), Meta: record.Meta, Value: record.Value, Blobs: record.Blobs,
		Expiry: record.Expiry, Attributes: record.Attributes,
	}
	if storageapi.IsRetainedKey(record.Key) {
		put.Operation = storageapi.OperationPutRetained
	}
	return put
}
