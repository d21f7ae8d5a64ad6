package objects

import (
	"context"
	"io"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/transfer"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

var (
	errBatchNeedsUpgrade = model.ErrNotImplemented.WithMessage("Batches and RenameObject need every node to run release 0.6.0 or later.")
	errCommitTooLarge    = model.ErrEntityTooLarge.WithMessage(
		"The batch would store more than %d MiB, including the small objects that it renames or makes noncurrent. Send fewer operations.",
		storageapi.MaxCommitBytes>>20)
)

// maxUnchargedReadBytes is how much of the objects that a batch gets its token may keep outside the quota.
const maxUnchargedReadBytes = 16 << 10

// batch is one call of RunBatch. All its changes are one commit, which requires the revision of each record that it has read.
type batch struct {
	request *userdata.Request
	input   *model.BatchInput
	// keys and sourceKeys hold, for each operation, the key of the current record of its Key and its Source.
	keys, sourceKeys []envelope.RecordKey
	// tokenKey and refusalKey are valid if input.Token is not empty. Each commit that writes one requires that neither exists.
	tokenKey, refusalKey envelope.RecordKey
	records              recordSet
	// omitsStoredBodies means that the quota has no room for the bodies of the gets in the token's record.
	omitsStoredBodies bool
}

// RunBatch implements model.BatchBackend.
func (s *Service) RunBatch(ctx context.Context, input model.BatchInput) error {
	return s.RunWithStages(ctx, input.Bucket, input.Stages, func(r *userdata.Request) error {
		if r.GetClusterVersion() < wire.ClusterVersion5 {
			return errBatchNeedsUpgrade
		}
		writeIndex := slices.IndexFunc(input.Operations, func(operation model.BatchOperation) bool { return operation.Type.IsWrite() })
		b := batch{request: r, input: &input}
		if err := b.deriveKeys(); err != nil {
			return err
		}
		// The request returns to a pool, which must not keep a buffer of several MiB.
		defer func() { r.Transaction = userdata.Transaction{} }()
		if writeIndex < 0 {
			return b.runReads()
		}
		err := r.Transact(b.keys[writeIndex].Object, b.planCommit)
		if userdata.MayExceedQuota(err) && !b.hasOperation(model.BatchPut, model.BatchRename) {
			b.omitsStoredBodies = true // No quota refuses a deletion.
			err = r.Transact(b.keys[writeIndex].Object, b.planCommit)
		}
		return b.commitRefusal(err)
	})
}

// runReads stores no token if the quota has no room for it, so a repetition then reads again.
func (b *batch) runReads() error {
	if b.input.Token != "" && b.input.MayStoreReads {
		if err := b.request.TransactToken(b.tokenKey, b.planReads); !userdata.MayExceedQuota(err) {
			return err
		}
	}
	return b.planReads(nil)
}

func (b *batch) hasOperation(types ...model.BatchOperationType) bool {
	return slices.ContainsFunc(b.input.Operations, func(operation model.BatchOperation) bool { return slices.Contains(types, operation.Type) })
}

func (b *batch) isDeletion() bool {
	return !b.hasOperation(model.BatchPut, model.BatchRename, model.BatchGet)
}

func (b *batch) deriveKeys() (err error) {
	b.keys, b.sourceKeys = make([]envelope.RecordKey, len(b.input.Operations)), make([]envelope.RecordKey, len(b.input.Operations))
	for index := 0; index < len(b.keys) && err == nil; index++ {
		operation := &b.input.Operations[index]
		if b.keys[index].Object, err = b.request.DeriveObjectID(operation.Key); err == nil && operation.Type == model.BatchRename {
			b.sourceKeys[index].Object, err = b.request.DeriveObjectID(operation.Source)
		}
	}
	if err == nil && b.input.Token != "" {
		b.tokenKey, err = b.request.DeriveTokenKey(b.input.Token)
	}
	if err == nil && b.input.Token != "" {
		// No token has a space. With the fingerprint in its key, a refusal leaves the token free for a corrected request.
		b.refusalKey, err = b.request.DeriveTokenKey(b.input.Fingerprint + " " + b.input.Token)
	}
	return err
}

// listReadKeys omits the key of a write that depends on no earlier version, as a PUT does.
func (b *batch) listReadKeys(isVersioned bool) (keys []envelope.RecordKey) {
	for index := range b.input.Operations {
		operation := &b.input.Operations[index]
		isRead := isVersioned || operation.Condition != nil || !operation.Type.IsWrite()
		if isRead && !slices.Contains(keys, b.keys[index]) {
			keys = append(keys, b.keys[index])
		}
		if operation.Type == model.BatchRename && !slices.Contains(keys, b.sourceKeys[index]) {
			keys = append(keys, b.sourceKeys[index])
		}
	}
	if b.input.Token != "" {
		keys = append(keys, b.tokenKey)
	}
	return keys
}

// planReads serves a batch that changes no object from a snapshot. It adds the record of the token to t, unless t is nil.
func (b *batch) planReads(t *userdata.Transaction) (err error) {
	if b.records, err = readSnapshot(b.request, b.listReadKeys(false)); err != nil {
		return err
	} else if earlier := b.findTokenRecord(b.tokenKey); earlier != nil {
		return b.repeatResponse(earlier)
	}
	if t != nil {
		t.RequireRevision(b.tokenKey, 0)
	}
	return b.planOperations(t != nil)
}

func (b *batch) repeatResponse(earlier *userdata.Record) error {
	if earlier.ETag != b.input.Fingerprint {
		return model.ErrIdempotencyMismatch
	}
	b.input.RepeatResponse(earlier.Inline)
	return nil
}

// putTokenRecord encodes the response, and adds it to the request's transaction.
func (b *batch) putTokenRecord(results []model.BatchResult) error {
	response, err := b.input.EncodeResponse(results)
	if err != nil {
		return err
	}
	readBytes := 0
	for _, result := range results {
		readBytes += len(result.Body)
		for _, header := range result.Headers {
			readBytes += len(header.Name) + len(header.Value)
		}
	}
	// The response lacks most headers, and a record whose size exceeds its value counts as damaged.
	chargedBytes := max(min(readBytes, len(response))-maxUnchargedReadBytes, 0)
	return b.request.PutTokenRecord(b.tokenKey, b.input.Fingerprint, response, int64(chargedBytes))
}

// omitBodies returns a copy of results in which each successful get has failed for the quota.
func (b *batch) omitBodies(results []model.BatchResult) []model.BatchResult {
	results = slices.Clone(results)
	for index, result := range results {
		if b.input.Operations[index].Type == model.BatchGet && result.Failure == nil {
			results[index] = model.BatchResult{ETag: result.ETag, VersionID: result.VersionID, Failure: userdata.ErrQuotaExceeded}
		}
	}
	return results
}

// planCommit fills t, unless an earlier attempt with the batch's token has stored its outcome.
func (b *batch) planCommit(t *userdata.Transaction) (err error) {
	keys := b.listReadKeys(t.BucketFlags.IsVersioned())
	if b.input.Token != "" {
		keys = append(keys, b.refusalKey)
	}
	if b.records, err = readRecords(b.request, keys); err != nil {
		return err
	}
	// No commit confirms the reads of a refusal, so it needs a snapshot. The cause may also be a concurrent attempt with the same token.
	if b.checkConditions() != nil && !b.hasStoredOutcome() && len(keys) > 1 {
		if b.records, err = readSnapshot(b.request, keys); err != nil {
			return err
		}
	}
	if b.hasStoredOutcome() {
		return b.repeatOutcome()
	}
	for _, key := range keys {
		t.RequireRevision(key, b.records[key].Revision)
	}
	t.Commit.IsDeletion = b.isDeletion()
	if err := b.planOperations(b.input.Token != ""); err != nil {
		return err
	}
	if _, err := t.Commit.Validate(); err != nil {
		return errCommitTooLarge
	}
	return nil
}

// findTokenRecord returns nil unless the batch has read a record at key, which is tokenKey or refusalKey.
func (b *batch) findTokenRecord(key envelope.RecordKey) *userdata.Record {
	if record := b.records[key]; b.input.Token != "" && record != nil && record.Exists() {
		return record
	}
	return nil
}

func isReadable(current *userdata.Record) bool { return current.Exists() && !current.DeleteMarker }

func (b *batch) checkConditions() error {
	isMet := func(condition func(*model.ObjectInfo) bool, key envelope.RecordKey) bool {
		if condition == nil {
			return true
		}
		var info model.ObjectInfo
		if isReadable(b.records[key]) {
			describeObject(b.request, b.records[key], &info)
		}
		return condition(&info)
	}
	for index := range b.input.Operations {
		switch operation := &b.input.Operations[index]; {
		case operation.Type == model.BatchRename && !isReadable(b.records[b.sourceKeys[index]]):
			return model.ErrNoSuchKey.WithMessage("The source of operation %d does not exist.", index+1)
		case !isMet(operation.Condition, b.keys[index]), !isMet(operation.SourceCondition, b.sourceKeys[index]):
			return model.ErrPreconditionFailed.WithMessage("A precondition of operation %d does not hold.", index+1)
		}
	}
	return nil
}

// planOperations checks the conditions, adds the writes to the request's transaction, and encodes the response.
func (b *batch) planOperations(storesToken bool) (err error) {
	if err := b.checkConditions(); err != nil {
		return err
	}
	results := make([]model.BatchResult, len(b.input.Operations))
	for index := range results {
		if results[index], err = b.planOperation(index); err != nil {
			return err
		}
	}
	if storesToken && !b.omitsStoredBodies {
		return b.putTokenRecord(results)
	}
	if storesToken {
		err = b.putTokenRecord(b.omitBodies(results))
	}
	if err == nil {
		_, err = b.input.EncodeResponse(results)
	}
	return err
}

func (b *batch) planOperation(index int) (model.BatchResult, error) {
	operation, version := &b.input.Operations[index], userdata.Record{Key: b.keys[index]}
	switch operation.Type {
	case model.BatchPut:
		version.Summary = newSummary(operation.Key, int64(len(operation.Body)), operation.Digest)
		version.Headers, version.Inline = operation.Headers, operation.Body
	case model.BatchRename:
		// The source goes first, so that the new version is the last to take the blobs, and owns them.
		source := b.records[b.sourceKeys[index]]
		if _, err := b.planDeletion(source.Key, operation.Source); err != nil {
			return model.BatchResult{}, err
		}
		version.Summary = newSummary(operation.Key, source.Size, model.Digest{ETag: source.ETag, Checksum: source.Checksum})
		version.UploadID, version.Contents, version.BlobRefs = source.UploadID, source.Contents, source.BlobRefs
	case model.BatchDelete:
		return b.planDeletion(version.Key, operation.Key)
	case model.BatchCheck:
		return b.describeVersion(b.records[version.Key]), nil
	case model.BatchGet:
		return b.readObject(b.records[version.Key])
	}
	return b.planVersion(&version)
}

// copyPrevious returns the current record at key, or the zero record if the batch has not read it.
func (b *batch) copyPrevious(key envelope.RecordKey) (previous userdata.Record) {
	if record := b.records[key]; record != nil {
		previous = *record
	}
	return previous
}

func (b *batch) planVersion(version *userdata.Record) (model.BatchResult, error) {
	previous := b.copyPrevious(version.Key)
	err := planSuccessor(b.request, version, &previous)
	return model.BatchResult{ETag: version.ETag, VersionID: formatVersionID(b.request.Transaction.BucketFlags, version.VersionID)}, err
}

func (b *batch) planDeletion(key envelope.RecordKey, name string) (model.BatchResult, error) {
	r, t := b.request, &b.request.Transaction
	if t.BucketFlags.IsVersioned() {
		marker := userdata.Record{Key: key}
		marker.Name, marker.DeleteMarker = name, true
		return b.planVersion(&marker)
	}
	t.DeleteRecord(key)
	deleted := b.copyPrevious(key)
	if dateMillis := chooseSuccessorMillis(&deleted, r.GetWriteTime(), r.GetClusterVersion()); dateMillis != 0 {
		t.Commit.Mutations[len(t.Commit.Mutations)-1].Attributes.ReplacedMillis = dateMillis
	}
	return model.BatchResult{}, nil
}

func (b *batch) describeVersion(current *userdata.Record) model.BatchResult {
	if !isReadable(current) {
		return model.BatchResult{}
	}
	return model.BatchResult{ETag: current.ETag, VersionID: formatVersionID(b.request.GetBucketFlags(), current.VersionID)}
}

func (b *batch) readObject(current *userdata.Record) (result model.BatchResult, err error) {
	switch result = b.describeVersion(current); {
	case !isReadable(current):
		result.Failure = model.ErrNoSuchKey
	case current.Size > model.MaxBatchBodyBytes:
		result.Failure = model.ErrEntityTooLarge
	case len(current.BlobRefs) > 0:
		result.Headers = current.Headers
		result.Body, err = b.readBlobs(current)
	default:
		result.Headers, result.Body = current.Headers, current.Inline
	}
	return result, err
}

// readBlobs returns the body of a small object that a multipart upload has stored in blobs.
func (b *batch) readBlobs(current *userdata.Record) ([]byte, error) {
	r := b.request
	reader, err := transfer.NewContent(r.Store, r.Bucket, current).OpenRange(r.Context, 0, current.Size)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	body := r.Plaintext.Reserve(int(current.Size))[:current.Size]
	_, err = io.ReadFull(reader, body)
	return body, err
}
