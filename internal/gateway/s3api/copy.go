package s3api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/payload"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
	"github.com/harbornote/shredstore/internal/sys/progress"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// copySource is the version that x-amz-copy-source names. A copy reads it and
// writes a new object, so the bytes are encrypted again under the target's key.
type copySource struct {
	ref     model.ObjectRef
	info    model.ObjectInfo
	content model.Content
}

// isReplacedByWriteTo reports whether a write to key in bucket changes the current version that s.ref names.
func (s *copySource) isReplacedByWriteTo(bucket, key string) bool {
	return s.ref.Bucket == bucket && s.ref.Key == key && (s.ref.VersionID == "" || s.ref.VersionID == model.NullVersionID && s.info.IsLatest)
}

// parseCopySource reads '+' as a space, as S3 does in this header.
func parseCopySource(arena *wipe.Arena, header string) (model.ObjectRef, error) {
	rawPath, rawQuery, _ := strings.Cut(header, "?")
	path, pathErr := incoming.UnescapeText(arena, rawPath, ' ')
	query, queryErr := incoming.ParseQuery(arena, rawQuery)
	if pathErr == nil && queryErr == nil {
		bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
		ref := model.ObjectRef{Bucket: strings.Clone(bucket), Key: key}
		ref.VersionID, _ = sigv4.FindField(query, "versionId")
		if ref.Key != "" && (len(query) == 0 || len(query) == 1 && ref.VersionID != "") {
			return ref, validation.CheckNames(ref.Bucket, ref.Key)
		}
	}
	return model.ObjectRef{}, model.ErrInvalidArgument.WithMessage("%s is not of the form BUCKET/KEY[?versionId=ID], percent-encoded.", model.CopySourceHeader)
}

func (x *exchange) getCopySource() (source copySource, err error) {
	if err := x.RequirePermission(canRead); err != nil {
		return source, err
	}
	if x.LegacyAuthorization != nil {
		return source, model.ErrAccessDenied.WithMessage("A URL of Signature Version 2 cannot copy. Presign it with Signature Version 4.")
	}
	if x.HTTP.ContentLength > 0 {
		return source, model.ErrInvalidRequest.WithMessage("A request with %s must not have a body.", model.CopySourceHeader)
	}
	if source.ref, err = parseCopySource(&x.HTTP.Arena, x.GetHeader(model.CopySourceHeader)); err != nil {
		return source, err
	}
	if err := x.CheckScope(temporary.GetObject, source.ref); err != nil {
		return source, err
	}
	ref := source.ref
	ref.Stages = &x.Stages
	source.info, source.content, err = x.backend.GetObject(x.Context, ref, &x.HTTP.Arena)
	switch {
	case err != nil:
		return source, err
	case source.info.DeleteMarker && source.ref.VersionID != "":
		return source, model.ErrInvalidRequest.WithMessage("The source of a copy must not be a delete marker.")
	case source.info.DeleteMarker:
		return source, model.ErrNoSuchKey
	case x.evaluateReadConditions(model.CopySourceHeader+"-", &source.info) != http.StatusOK:
		return source, model.ErrPreconditionFailed
	}
	x.addOptionalHeader("x-amz-copy-source-version-id", source.info.VersionID)
	return source, nil
}

func (x *exchange) copyObject() error {
	source, err := x.getCopySource()
	if err != nil {
		return err
	}
	input := model.PutInput{Bucket: x.Bucket, Key: x.Key, Stages: &x.Stages}
	if input.Headers, err = x.applyDirective("x-amz-metadata-directive", source.info.Headers, x.collectStoredHeaders); err != nil {
		return err
	}
	if input.Tags, err = x.selectCopyTags(&source); err != nil {
		return err
	}
	if input.Condition, err = x.parseWriteCondition(); err != nil {
		return err
	}
	algorithm, err := x.findRequestedAlgorithm()
	if err != nil {
		return err
	}
	isOntoItself := source.ref == model.ObjectRef{Bucket: x.Bucket, Key: x.Key, VersionID: x.GetParameter("versionId")}
	if isOntoItself && x.GetHeader("x-amz-metadata-directive") != "REPLACE" &&
		algorithm == nil && x.GetHeader("x-amz-storage-class") == "" && x.GetHeader(model.EncryptionHeader) == "" {
		return model.ErrInvalidRequest.WithMessage("A copy of an object onto itself must replace its metadata.")
	}
	if source.isReplacedByWriteTo(x.Bucket, x.Key) {
		input.Condition.SourceRevision = source.info.Revision
	} else if source.ref == (model.ObjectRef{Bucket: x.Bucket, Key: x.Key, VersionID: model.NullVersionID}) {
		input.NullSource = &source.info
	}
	return x.runLongWrite(source.info.Size > largeCopyBytes, source.ref.Bucket, func() error { return x.writeCopy(&source, input, algorithm) })
}

func (x *exchange) writeCopy(source *copySource, input model.PutInput, algorithm *checksum.Algorithm) error {
	sourceAlgorithm, _ := source.info.SplitChecksum()
	body, err := x.openCopyBody(source.content, byteRange{length: source.info.Size}, cmp.Or(algorithm, sourceAlgorithm))
	if err != nil {
		return err
	}
	defer body.source.Close()
	input.Body = body
	result, err := x.backend.PutObject(x.Context, input)
	if err != nil {
		return err
	}
	x.addNewVersionHeaders(result)
	document := x.startXML("CopyObjectResult")
	document.AddTime("LastModified", result.LastModified)
	document.AddObjectDigest(body.Digest())
	document.Finish()
	return nil
}

// selectCopyTags returns the tags of the copy, if the credentials may read and write them.
func (x *exchange) selectCopyTags(source *copySource) ([]model.Field, error) {
	const directiveHeader = "x-amz-tagging-directive"
	tags, err := x.applyDirective(directiveHeader, source.info.Tags, x.parseTaggingHeader)
	if err == nil && len(tags) > 0 && x.GetHeader(directiveHeader) != "REPLACE" {
		err = x.CheckScope(temporary.GetObjectTagging, source.ref)
	}
	return tags, cmp.Or(err, x.CheckNewTags(tags))
}

// applyDirective chooses between the source's fields and those of the request.
func (x *exchange) applyDirective(header string, copied []model.Field, getReplacement func() ([]model.Field, error)) ([]model.Field, error) {
	switch directive := x.GetHeader(header); directive {
	case "", "COPY":
		return copied, nil
	case "REPLACE":
		return getReplacement()
	default:
		return nil, model.ErrInvalidArgument.WithMessage("%s is %q, not COPY or REPLACE.", header, directive)
	}
}

func (x *exchange) copyPart() error {
	partNumber, scheme, err := x.preparePart()
	if err != nil {
		return err
	}
	source, err := x.getCopySource()
	if err != nil {
		return err
	}
	selected := byteRange{length: source.info.Size}
	if header := x.GetHeader("x-amz-copy-source-range"); header != "" {
		specifier, isValid := parseRangeSpecifier(header)
		if !isValid || specifier.first < 0 || specifier.last < 0 || specifier.last >= source.info.Size {
			return model.ErrInvalidArgument.WithMessage("x-amz-copy-source-range is %q, not bytes=FIRST-LAST within %d bytes.", header, source.info.Size)
		}
		selected, _ = specifier.resolve(source.info.Size)
	}
	return x.runLongWrite(selected.length > largeCopyBytes, source.ref.Bucket, func() error { return x.writePartCopy(source.content, selected, partNumber, scheme) })
}

func (x *exchange) writePartCopy(content model.Content, selected byteRange, partNumber int, scheme checksumScheme) error {
	body, err := x.openCopyBody(content, selected, scheme.algorithm)
	if err != nil {
		return err
	}
	defer body.source.Close()
	if err := x.backend.PutPart(x.Context, x.GetUploadRef(), partNumber, body); err != nil {
		return err
	}
	x.response.AddHeader(model.EncryptionHeader, model.EncryptionAlgorithm)
	document := x.startXML("CopyPartResult")
	document.AddTime("LastModified", x.ReceivedAt)
	document.AddDigest(body.Digest())
	document.Finish()
	return nil
}

// copyBody is the Body of a copy.
type copyBody struct {
	source               io.ReadCloser
	ctx                  context.Context
	checkAccess          func() error
	digester             payload.Digester
	size, remainingBytes int64
	err                  error
}

func (x *exchange) openCopyBody(content model.Content, selected byteRange, algorithm *checksum.Algorithm) (body *copyBody, err error) {
	if selected.length > payload.MaxPayloadBytes {
		return nil, model.ErrInvalidRequest.WithMessage("The copy source has %d bytes, more than the limit of %d.", selected.length, payload.MaxPayloadBytes)
	}
	body = &copyBody{
		source: http.NoBody, ctx: x.Context, checkAccess: x.RecheckAccessKey, digester: x.hashes.NewDigester(false, algorithm),
		size: selected.length, remainingBytes: selected.length,
	}
	if selected.length > 0 {
		body.source, err = x.openContent(content, selected)
	}
	return body, err
}

func (b *copyBody) Size() int64           { return b.size }
func (b *copyBody) Digest() model.Digest  { return b.digester.ComputeDigest() }
func (b *copyBody) Bytes() ([]byte, bool) { return nil, false }

// Interrupt does nothing, since a copy never waits for the client.
func (b *copyBody) Interrupt() {}

func (b *copyBody) Read(buffer []byte) (int, error) {
	if b.err != nil || b.remainingBytes == 0 {
		return 0, cmp.Or(b.err, io.EOF)
	}
	if b.err = cmp.Or(b.ctx.Err(), b.checkAccess()); b.err != nil {
		return 0, b.err
	}
	buffer = buffer[:min(int64(len(buffer)), b.remainingBytes)]
	if b.err = b.digester.ReadAndHash(b.source, buffer); b.err != nil {
		return 0, b.err
	}
	b.remainingBytes -= int64(len(buffer))
	progress.Report(b.ctx)
	return len(buffer), nil
}
