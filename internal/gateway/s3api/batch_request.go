package s3api

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
	"github.com/harbornote/shredstore/internal/sys/strictjson"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const maxBatchOperations = 100

// batchRequest is the body of POST /BUCKET?batch.
type batchRequest struct {
	Operations []requestedOperation `json:"operations"`
	Token      *string              `json:"idempotency_token"`
}

type requestedOperation struct {
	Type        model.BatchOperationType `json:"type"`
	Key         string                   `json:"key"`
	Source      string                   `json:"source"`
	Body        []byte                   `json:"body"`
	ContentType string                   `json:"content_type"`
	Metadata    map[string]string        `json:"metadata"`
	IfMatch     *string                  `json:"if_match"`
	IfNoneMatch *string                  `json:"if_none_match"`
}

// readBatch returns the validated request, without the functions that write its response.
func (x *exchange) readBatch() (input model.BatchInput, _ error) {
	body, err := x.readDocument()
	if err != nil {
		return input, err
	}
	// The collector zeroes the names and the metadata. The bodies are zeroed with the request.
	keymem.Protect(func() {
		var request batchRequest
		err = decodeBatchRequest(bytes.TrimPrefix(body, []byte("\uFEFF")), &request)
		for index := range request.Operations {
			x.HTTP.Arena.Adopt(request.Operations[index].Body)
		}
		if err == nil {
			input, err = x.convertBatchRequest(&request)
		}
	})
	return input, err
}

// decodeBatchRequest refuses an unknown field, which may be a misspelled condition.
func decodeBatchRequest(body []byte, request *batchRequest) error {
	// Counting takes no memory, whereas 4 MiB of empty operations would take 150 MiB.
	err := strictjson.DecodeWithCheck(body, request, func(value strictjson.Value) error {
		const operationDepth = 2
		if value.Depth == operationDepth && value.Index >= maxBatchOperations {
			return model.ErrInvalidArgument.WithMessage("The batch has at least %d operations, expected 1 to %d.", value.Index+1, maxBatchOperations)
		} else if value.Index >= maxUserMetadataBytes { // Each name of the metadata takes at least a byte.
			return model.ErrMetadataTooLarge
		}
		return nil
	})
	if refusal, isRefusal := errors.AsType[*model.Error](err); isRefusal {
		return refusal
	} else if err != nil {
		return model.NewInvalidJSONError(err)
	} else if len(request.Operations) == 0 {
		return model.ErrInvalidArgument.WithMessage("The batch has 0 operations, expected 1 to %d.", maxBatchOperations)
	}
	return nil
}

func (x *exchange) convertBatchRequest(request *batchRequest) (model.BatchInput, error) {
	input := model.BatchInput{Bucket: x.Bucket, Operations: make([]model.BatchOperation, len(request.Operations)), Stages: &x.Stages}
	isChanged := map[string]bool{}
	for index := range request.Operations {
		requested := &request.Operations[index]
		err := requested.validate(x.Bucket)
		if err == nil {
			err = requested.markChangedKeys(isChanged)
		}
		if err == nil {
			input.Operations[index], err = x.convertOperation(requested)
		}
		if err != nil {
			failure := model.ClassifyError(err)
			return input, failure.WithMessage("Operation %d: %s", index+1, failure.Message)
		}
	}
	if request.Token == nil {
		return input, nil
	}
	input.Token, input.Fingerprint = *request.Token, computeBatchFingerprint(request, input.Operations)
	return input, checkIdempotencyToken("idempotency_token", input.Token)
}

func (o *requestedOperation) validate(bucket string) error {
	hasPutFields := len(o.Body) > 0 || o.ContentType != "" || len(o.Metadata) > 0
	switch {
	case !o.Type.IsWrite() && o.Type != model.BatchCheck && o.Type != model.BatchGet:
		return model.ErrInvalidArgument.WithMessage("type is %.32q, expected put, delete, rename, check or get.", o.Type)
	case o.Key == "":
		return model.ErrInvalidArgument.WithMessage("key is empty.")
	case (o.Source != "") != (o.Type == model.BatchRename):
		return model.ErrInvalidArgument.WithMessage("A rename needs a source, and no other type takes one.")
	case hasPutFields && o.Type != model.BatchPut:
		return model.ErrInvalidArgument.WithMessage("Only a put takes body, content_type and metadata.")
	case len(o.Body) > model.MaxBatchBodyBytes:
		return model.ErrEntityTooLarge.WithMessage("body has %d bytes, more than the limit of %d. Upload the object first, and rename it in the batch.",
			len(o.Body), model.MaxBatchBodyBytes)
	case o.IfMatch != nil && *o.IfMatch == "", o.IfNoneMatch != nil && *o.IfNoneMatch == "":
		return model.ErrInvalidArgument.WithMessage("if_match and if_none_match must not be empty.")
	case o.Type == model.BatchCheck && o.IfMatch == nil && o.IfNoneMatch == nil:
		return model.ErrInvalidArgument.WithMessage("A check needs if_match or if_none_match.")
	}
	if err := validation.CheckNames(bucket, o.Key); err != nil {
		return err
	}
	return validation.CheckNames(bucket, o.Source)
}

func (o *requestedOperation) markChangedKeys(isChanged map[string]bool) error {
	for _, key := range []string{o.Key, o.Source} {
		if key == "" || !o.Type.IsWrite() {
			continue
		}
		if isChanged[key] {
			return model.ErrInvalidArgument.WithMessage("The batch changes a key twice. A rename changes both its key and its source.")
		}
		isChanged[key] = true
	}
	return nil
}

func (x *exchange) convertOperation(requested *requestedOperation) (operation model.BatchOperation, err error) {
	operation = model.BatchOperation{Type: requested.Type, Key: requested.Key, Source: requested.Source, Body: requested.Body}
	if condition := (model.Condition{IfMatch: getElementText(requested.IfMatch), IfNoneMatch: getElementText(requested.IfNoneMatch)}); !condition.IsZero() {
		operation.Condition = func(current *model.ObjectInfo) bool { return condition.Check(current) == nil }
	}
	if requested.Type != model.BatchPut {
		return operation, nil
	}
	operation.Digest = x.hashes.ComputeBodyDigest(requested.Body)
	operation.Headers, err = requested.listStoredHeaders()
	return operation, err
}

// listStoredHeaders returns the headers that a PUT with the content type and the metadata of o would store.
func (o *requestedOperation) listStoredHeaders() (headers []model.Field, _ error) {
	if o.ContentType != "" {
		headers = append(headers, model.Field{Name: "content-type", Value: o.ContentType})
	}
	userBytes, totalBytes := 0, 0
	for _, name := range slices.Sorted(maps.Keys(o.Metadata)) {
		if userBytes += len(name) + measureMetadataValue(o.Metadata[name]); userBytes > maxUserMetadataBytes {
			return nil, model.ErrMetadataTooLarge
		}
		header := model.Field{Name: model.UserMetadataPrefix + strings.ToLower(name), Value: o.Metadata[name]}
		if !httpguts.ValidHeaderFieldName(name) || model.IndexField(headers, header.Name) >= 0 {
			return nil, model.ErrInvalidArgument.WithMessage("A name in metadata is not valid in a header, or differs from another only in case.")
		}
		headers = append(headers, header)
	}
	for _, header := range headers {
		if totalBytes += len(header.Name) + len(header.Value); totalBytes > maxStoredHeaderBytes {
			return nil, model.ErrMetadataTooLarge
		}
		if !httpguts.ValidHeaderFieldValue(header.Value) {
			return nil, model.ErrInvalidArgument.WithMessage("content_type or a value in metadata has a control character.")
		}
	}
	return headers, nil
}

// computeBatchFingerprint does not depend on how the client has formatted the JSON.
func computeBatchFingerprint(request *batchRequest, operations []model.BatchOperation) string {
	fingerprint := newFingerprint("Batch")
	for index := range request.Operations {
		requested, headers := &request.Operations[index], operations[index].Headers
		fingerprint.addFields(string(requested.Type), requested.Key, requested.Source, wipe.AliasString(requested.Body),
			getElementText(requested.IfMatch), getElementText(requested.IfNoneMatch), strconv.Itoa(len(headers)))
		for _, header := range headers {
			fingerprint.addFields(header.Name, header.Value)
		}
	}
	return fingerprint.finish()
}
