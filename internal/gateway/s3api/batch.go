package s3api

import (
	"encoding/base64"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	// maxBatchResponseBytes leaves room for the encryption of the record in which a token keeps the response.
	maxBatchResponseBytes = maxDocumentBytes - 256
	// batchOperationBytes is the memory for the records of one operation, and for their copy in a commit or the response.
	batchOperationBytes = 3 * model.MaxBatchBodyBytes
)

// runBatch serves POST /BUCKET?batch.
func (x *exchange) runBatch() error {
	if x.Authorization.Presigned {
		return model.ErrAccessDenied.WithMessage("A batch takes no presigned URL, because a URL does not sign the body.")
	}
	input, err := x.readBatch()
	if err != nil {
		return err
	}
	for index := range input.Operations {
		if err := x.authorizeBatchOperation(&input.Operations[index]); err != nil {
			return err
		}
	}
	if count := int64(len(input.Operations)); count > 1 {
		if err := x.reserveMemory(x.memory.GetBytes() + count*batchOperationBytes); err != nil {
			return err
		}
	}
	input.MayStoreReads = x.AccessKey.Permissions&wire.PermissionWrite != 0 &&
		x.CheckScope(temporary.PutObject, model.ObjectRef{Bucket: x.Bucket, Key: input.Operations[0].Key}) == nil
	document := changeDocument{response: x.response}
	input.EncodeResponse = func(results []model.BatchResult) ([]byte, error) {
		// This follows the batch's reads, and precedes its commit.
		if err := x.recheckCredentials(); err != nil {
			return nil, err
		}
		return encodeBatchResults(&document, input.Operations, results)
	}
	input.RepeatResponse = func(encoded []byte) {
		document.discardBody()
		document.addSyntax(wipe.AliasString(encoded))
	}
	if err := x.backend.RunBatch(x.Context, input); err != nil {
		return err
	}
	x.response.AddHeader("Content-Type", "application/json")
	x.response.AddHeader("Cache-Control", "no-store")
	return nil
}

// encodeBatchResults replaces the body of document, and returns it.
func encodeBatchResults(document *changeDocument, operations []model.BatchOperation, results []model.BatchResult) ([]byte, error) {
	document.discardBody()
	document.addSyntax(`{"results":[`)
	for index := range results {
		if index > 0 {
			document.addSyntax(",")
		}
		addBatchResult(document, &operations[index], &results[index])
		if len(document.response.Body) > maxBatchResponseBytes {
			return nil, model.ErrEntityTooLarge.WithMessage("The response exceeds 4 MiB at operation %d. Send fewer gets.", index+1)
		}
	}
	document.addSyntax("]}\n")
	return document.response.Body, nil
}

func addBatchResult(document *changeDocument, operation *model.BatchOperation, result *model.BatchResult) {
	document.addString(`{"key":`, operation.Key)
	if result.ETag != "" {
		document.addSyntax(`,"etag":"\"`, result.ETag, `\""`)
	}
	if result.VersionID != "" {
		document.addString(`,"version_id":`, result.VersionID)
	}
	if result.Failure != nil {
		document.addString(`,"error":`, result.Failure.Code)
	} else if operation.Type == model.BatchGet {
		document.addHeaders(result.Headers)
		document.addSyntax(`,"body":"`)
		body := httpserver.GrowBody(document.response.Body, base64.StdEncoding.EncodedLen(len(result.Body)))
		document.response.Body = base64.StdEncoding.AppendEncode(body, result.Body)
		document.addSyntax(`"`)
	}
	document.addSyntax("}")
}
