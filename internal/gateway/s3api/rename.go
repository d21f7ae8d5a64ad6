package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

const (
	renameSourceHeader = "x-amz-rename-source"
	clientTokenHeader  = "x-amz-client-token"
)

// errClientTokenMismatch has the code of the SDKs' model of RenameObject.
var errClientTokenMismatch = model.NewError(http.StatusBadRequest, "IdempotencyParameterMismatch", model.ErrIdempotencyMismatch.Message)

var renameConditionHeaders = []string{"if-match", "if-none-match", "if-modified-since", "if-unmodified-since"}

// renameObject serves PUT /BUCKET/KEY?renameObject as a batch of one operation.
func (x *exchange) renameObject() (err error) {
	if x.LegacyAuthorization != nil {
		return model.ErrAccessDenied.WithMessage("A URL of Signature Version 2 cannot rename. Presign it with Signature Version 4.")
	}
	rename := model.BatchOperation{Type: model.BatchRename, Key: x.Key}
	if rename.Source, err = x.parseRenameSource(); err != nil {
		return err
	}
	if err := x.authorizeBatchOperation(&rename); err != nil {
		return err
	}
	switch {
	case x.HTTP.ContentLength != 0:
		return model.ErrInvalidRequest.WithMessage("RenameObject must not have a body.")
	case x.GetHeader(model.CopySourceHeader) != "":
		return model.ErrInvalidRequest.WithMessage("RenameObject must not have the header %s.", model.CopySourceHeader)
	case rename.Source == rename.Key:
		return model.ErrInvalidRequest.WithMessage("%s names the key of the request, expected another one.", renameSourceHeader)
	}
	fingerprint := newFingerprint(x.operationName, rename.Key, rename.Source)
	for _, name := range renameConditionHeaders {
		fingerprint.addFields(x.GetHeader(name), x.GetHeader(renameSourceHeader+"-"+name))
		if x.GetHeader(name) != "" {
			rename.Condition = x.isRenameDestinationAllowed
		}
	}
	rename.SourceCondition = func(current *model.ObjectInfo) bool {
		return x.evaluateReadConditions(renameSourceHeader+"-", current) == http.StatusOK
	}
	input := model.BatchInput{
		Bucket: x.Bucket, Operations: []model.BatchOperation{rename}, Stages: &x.Stages,
		Token: x.GetHeader(clientTokenHeader), Fingerprint: fingerprint.finish(),
		EncodeResponse: func([]model.BatchResult) ([]byte, error) { return nil, nil }, RepeatResponse: func([]byte) {},
	}
	if input.Token != "" {
		if err := checkIdempotencyToken(clientTokenHeader, input.Token); err != nil {
			return err
		}
	}
	if err = x.backend.RunBatch(x.Context, input); errors.Is(err, model.ErrIdempotencyMismatch) {
		return errClientTokenMismatch
	}
	return err
}

// parseRenameSource accepts KEY and BUCKET/KEY, each with or without a leading slash, because the SDKs send the header as
// the caller wrote it. It reads '+' as a space, as parseCopySource does.
func (x *exchange) parseRenameSource() (key string, _ error) {
	header := x.GetHeader(renameSourceHeader)
	path, err := incoming.UnescapeText(&x.HTTP.Arena, header, ' ')
	key = strings.TrimPrefix(strings.TrimPrefix(path, "/"), x.Bucket+"/")
	if err != nil || key == "" || strings.Contains(header, "?") {
		return "", model.ErrInvalidArgument.WithMessage("%s is not of the form [BUCKET/]KEY, percent-encoded and without a version.", renameSourceHeader)
	}
	return key, validation.CheckNames(x.Bucket, key)
}

// isRenameDestinationAllowed evaluates the conditional headers. Only If-Match and If-Modified-Since need an existing object.
func (x *exchange) isRenameDestinationAllowed(current *model.ObjectInfo) bool {
	if current.ETag == "" {
		return cmp.Or(x.GetHeader("if-match"), x.GetHeader("if-modified-since")) == ""
	}
	return x.evaluateReadConditions("", current) == http.StatusOK
}
