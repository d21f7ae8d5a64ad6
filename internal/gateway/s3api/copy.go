package s3api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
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
	path, pathErr := unescapeText(arena, rawPath, ' ')
	query, queryErr := parseQuery(arena, rawQuery)
	if pathErr == nil && queryErr == nil {
		bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
		ref := model.ObjectRef{Bucket: strings.Clone(bucket), Key: key}
		ref.VersionID, _ = sigv4.FindField(query, "versionId")
		if ref.Key != "" && (len(query) == 0 || len(query) == 1 && ref.VersionID != "") {
			return ref, validateNames(ref.Bucket, ref.Key)
		}
	}
	return model.ObjectRef{}, model.ErrInvalidArgument.WithMessage("%s is not of the form BUCKET/KEY[?versionId=ID], percent-encoded.", copySourceHeader)
}

func (x *exchange) getCopySource() (source copySource, err error) {
	if err := x.requirePermission(canRead); err != nil {
		return source, err
	}
	if x.legacyAuthorization != nil {
		return source, model.ErrAccessDenied.WithMessage("A URL of Signature Version 2 cannot copy. Presign it with Signature Version 4.")
	}
	if x.request.ContentLength > 0 {
		return source, model.ErrInvalidRequest.WithMessage("A request with %s must not have a body.", copySourceHeader)
	}
	if source.ref, err = parseCopySource(&x.request.Arena, x.getHeader(copySourceHeader)); err != nil {
		return source, err
	}
	if err := x.checkScope(temporary.GetObject, source.ref); err != nil {
		return source, err
	}
	source.info, source.content, err = x.backend.GetObject(x.ctx, source.ref, &x.request.Arena)
	switch {
	case err != nil:
		return source, err
	case source.info.DeleteMarker && source.ref.VersionID != "":
		return source, model.ErrInvalidRequest.WithMessage("The source of a copy must not be a delete marker.")
	case source.info.DeleteMarker:
		return source, model.ErrNoSuchKey
	case x.evaluateReadConditions(copySourceHeader+"-", &source.info) != http.StatusOK:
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
	input := model.PutInput{Bucket: x.bucket, Key: x.key}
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
	if source.ref == x.getObjectRef() && x.getHeader("x-amz-metadata-directive") != "REPLACE" &&
		algorithm == nil && x.getHeader("x-amz-storage-class") == "" && x.getHeader(encryptionHeader) == "" {
		return model.ErrInvalidRequest.WithMessage("A copy of an object onto itself must replace its metadata.")
	}
	if source.isReplacedByWriteTo(x.bucket, x.key) {
		input.Condition.SourceRevision = source.info.Revision
	} else if source.ref == (model.ObjectRef{Bucket: x.bucket, Key: x.key, VersionID: model.NullVersionID}) {
		input.NullSource = &source.info
	}
	return x.runLongWrite(source.info.Size > largeCopyBytes, func() error { return x.writeCopy(&source, input, algorithm) })
}

func (x *exchange) writeCopy(source *copySource, input model.PutInput, algorithm *checksum.Algorithm) error {
	sourceAlgorithm, _ := source.info.SplitChecksum()
	body, err := x.openCopyBody(source.content, byteRange{length: source.info.Size}, cmp.Or(algorithm, sourceAlgorithm))
	if err != nil {
		return err
	}
	defer body.source.Close()
	input.Body = body
	result, err := x.backend.PutObject(x.ctx, input)
	if err != nil {
		return err
	}
	x.addNewVersionHeaders(result)
	document := x.startXML("CopyObjectResult")
	document.addTime("LastModified", result.LastModified)
	document.addObjectDigest(body.Digest())
	document.finish()
	return nil
}

// selectCopyTags returns the tags of the copy, if the credentials may read and write them.
func (x *exchange) selectCopyTags(source *copySource) ([]model.Field, error) {
	const directiveHeader = "x-amz-tagging-directive"
	tags, err := x.applyDirective(directiveHeader, source.info.Tags, x.parseTaggingHeader)
	if err == nil && len(tags) > 0 && x.getHeader(directiveHeader) != "REPLACE" {
		err = x.checkScope(temporary.GetObjectTagging, source.ref)
	}
	return tags, cmp.Or(err, x.checkNewTags(tags))
}

// applyDirective chooses between the source's fields and those of the request.
func (x *exchange) applyDirective(header string, copied []model.Field, getReplacement func() ([]model.Field, error)) ([]model.Field, error) {
	switch directive := x.getHeader(header); directive {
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
	if header := x.getHeader("x-amz-copy-source-range"); header != "" {
		specifier, isValid := parseRangeSpecifier(header)
		if !isValid || specifier.first < 0 || specifier.last < 0 || specifier.last >= source.info.Size {
			return model.ErrInvalidArgument.WithMessage("x-amz-copy-source-range is %q, not bytes=FIRST-LAST within %d bytes.", header, source.info.Size)
		}
		selected, _ = specifier.resolve(source.info.Size)
	}
	return x.runLongWrite(selected.length > largeCopyBytes, func() error { return x.writePartCopy(source.content, selected, partNumber, scheme) })
}

func (x *exchange) writePartCopy(content model.Content, selected byteRange, partNumber int, scheme checksumScheme) error {
	body, err := x.openCopyBody(content, selected, scheme.algorithm)
	if err != nil {
		return err
	}
	defer body.source.Close()
	if err := x.backend.PutPart(x.ctx, x.getUploadRef(), partNumber, body); err != nil {
		return err
	}
	x.response.AddHeader(encryptionHeader, encryptionAlgorithm)
	document := x.startXML("CopyPartResult")
	document.addTime("LastModified", x.receivedAt)
	document.addDigest(body.Digest())
	document.finish()
	return nil
}

// copyBody is the Body of a copy.
type copyBody struct {
	source               io.ReadCloser
	ctx                  context.Context
	digester             digester
	size, remainingBytes int64
	err                  error
}

func (x *exchange) openCopyBody(content model.Content, selected byteRange, algorithm *checksum.Algorithm) (body *copyBody, err error) {
	if selected.length > maxPayloadBytes {
		return nil, model.ErrInvalidRequest.WithMessage("The copy source has %d bytes, more than the limit of %d.", selected.length, maxPayloadBytes)
	}
	body = &copyBody{
		source: http.NoBody, ctx: x.ctx, digester: x.hashes.newDigester(false, algorithm),
		size: selected.length, remainingBytes: selected.length,
	}
	if selected.length > 0 {
		body.source, err = x.openContent(content, selected)
	}
	return body, err
}

func (b *copyBody) Size() int64           { return b.size }
func (b *copyBody) Digest() model.Digest  { return b.digester.computeDigest() }
func (b *copyBody) Bytes() ([]byte, bool) { return nil, false }

// Interrupt does nothing, since a copy never waits for the client.
func (b *copyBody) Interrupt() {}

func (b *copyBody) Read(buffer []byte) (int, error) {
	if b.err != nil || b.remainingBytes == 0 {
		return 0, cmp.Or(b.err, io.EOF)
	}
	if b.err = b.ctx.Err(); b.err != nil {
		return 0, b.err
	}
	buffer = buffer[:min(int64(len(buffer)), b.remainingBytes)]
	if b.err = b.digester.readAndHash(b.source, buffer); b.err != nil {
		return 0, b.err
	}
	b.remainingBytes -= int64(len(buffer))
	progress.Report(b.ctx)
	return len(buffer), nil
}
