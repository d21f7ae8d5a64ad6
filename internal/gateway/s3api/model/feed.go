package model

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/stages"
)

// ErrCursorExpired refuses a cursor after which a change may be unknown.
var ErrCursorExpired = NewError(http.StatusConflict, "CursorExpired", "The changes after this cursor are no longer known. Start again without a cursor.")

// FeedBackend serves the change feed of a bucket.
type FeedBackend interface {
	// ReadChanges passes query.AddChange the current state of objects that have changed after query.Cursor, each at most
	// once. After an error the caller must discard them. It returns ErrCursorExpired, or ErrInvalidArgument for a
	// cursor that is not one of this bucket and prefix.
	ReadChanges(ctx context.Context, query ChangeQuery) (ChangePage, error)
	// AwaitChange returns nil once there may be a change after cursor, which ReadChanges has returned without HasMore.
	// It fails when ctx ends, and when the user's key is revoked, as by an erasure or a suspension.
	// After wire.ErrOverloaded the caller should delay its next call.
	AwaitChange(ctx context.Context, bucket, cursor string) error
}

// ChangeQuery selects one page of a change feed.
type ChangeQuery struct {
	Bucket, Prefix string
	// Cursor is empty for a feed that starts with every current object.
	Cursor string
	// MaxCount, from 1 to 1000, bounds the calls of AddChange.
	MaxCount int
	// AddChange must not retain object, of which it gets what GetObject returns. An object that no longer exists
	// has DeleteMarker set, and a VersionID only if it has a delete marker. hasHeaders is false if the object's
	// headers are damaged. The page ends if it returns false.
	AddChange func(object *ObjectInfo, hasHeaders bool) (hasRoom bool)
	// Stages is as in ObjectRef.
	Stages *stages.Record
}

// ChangePage ends one page of a change feed.
type ChangePage struct {
	// Cursor is URL-safe ASCII.
	Cursor string
	// HasMore is false only if this page and the earlier ones include every change that preceded the request.
	HasMore bool
}
