package system

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// canRunBatch excludes release 0.5.0, which has no batches.
var canRunBatch = []condition{hasRecords, hasUser(hasReadableObject), func(*run) bool { return *sourceDirectory == "../.." }}

var batchSteps = []step{
	{name: "rename an object", weight: 4, conditions: canRunBatch, execute: renameObject},
	{name: "run a batch", weight: 4, conditions: canRunBatch, execute: runBatch},
}

// chooseRename returns a readable object of u, and all other keys in random order.
func (r *run) chooseRename(u *user) (source version, otherKeys []string) {
	source = *u.getCurrentVersion(chooseOne(r, listReadableKeys(u)...))
	otherKeys = slices.DeleteFunc(slices.Clone(objectKeys), func(key string) bool { return key == source.key })
	r.random.Shuffle(len(otherKeys), func(i, j int) { otherKeys[i], otherKeys[j] = otherKeys[j], otherKeys[i] })
	return source, otherKeys
}

func (r *run) recordRename(u *user, source version, key string) {
	r.recordWrite(u, version{key: source.key})
	r.recordWrite(u, version{key: key, content: source.content, isTagged: source.isTagged, blobNumber: source.getBlobNumber()})
}

// renameObject sends its request twice, because the token makes the second one a retry.
func renameObject(r *run) {
	u := r.chooseUser(hasReadableObject)
	source, otherKeys := r.chooseRename(u)
	r.logf("RENAME %s/%v to %s", u.id, source, otherKeys[0])
	input := s3.RenameObjectInput{Bucket: &u.id, Key: &otherKeys[0], RenameSource: &source.key, ClientToken: new(r.generateName("token"))}
	for range 2 {
		r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
			return getError(gateway.RenameObject(ctx, &input))
		})
	}
	r.recordRename(u, source, otherKeys[0])
}

func runBatch(r *run) {
	u := r.chooseUser(hasReadableObject)
	source, otherKeys := r.chooseRename(u)
	note := version{key: otherKeys[1], content: r.generateName("note")}
	r.logf("BATCH of %s: rename %v to %s, put %v, delete %s", u.id, source, otherKeys[0], note, otherKeys[2])
	batch := client.BatchRequest{IdempotencyToken: r.generateName("token"), Operations: []client.BatchOperation{
		{Type: client.BatchRename, Key: otherKeys[0], Source: source.key}, {Type: client.BatchCheck, Key: source.key, IfMatch: source.etag},
		{Type: client.BatchPut, Key: note.key, Body: generateBody(note.content)}, {Type: client.BatchDelete, Key: otherKeys[2]},
	}}
	// The condition of this batch fails until the other has renamed the source, and its refusal is final.
	refused := client.BatchRequest{IdempotencyToken: batch.IdempotencyToken + "-refused", Operations: []client.BatchOperation{
		{Type: client.BatchPut, Key: source.key, IfNoneMatch: "*"},
	}}
	for range 2 {
		r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
			_, err := r.newGoClient(gateway).RunBatch(ctx, u.id, refused)
			if errors.Is(err, client.ErrPreconditionFailed) {
				return nil
			}
			return cmp.Or(err, fmt.Errorf("the batch has applied, expected its refusal: %w", errMismatch))
		})
		r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
			return getError(r.newGoClient(gateway).RunBatch(ctx, u.id, batch))
		})
	}
	r.recordRename(u, source, otherKeys[0])
	r.recordWrite(u, note)
	r.recordWrite(u, version{key: otherKeys[2]})
}
