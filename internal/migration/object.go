package migration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

const (
	maxTaggingBytes = 1 << 20
	maxPutBytes     = 5 << 30
	// maxTaggingHeaderBytes leaves room for 8 KiB of stored headers in a request's head of 16 KiB.
	maxTaggingHeaderBytes = 4 << 10
)

var (
	storedHeaderNames = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

	errSourceChanged = errors.New("the source object changed during the copy")
	// errUnverifiable means that the source lacks a feature that copyObject needs.
	errUnverifiable = errors.New("the source sends no MD5, no Content-Length, or no single parts")
	errETagMismatch = errors.New("the content that was read does not have the source's ETag")
)

// description is what an object has besides its content.
type description struct {
	etag string
	// sizeBytes is -1 if the server did not send it.
	sizeBytes int64
	// header has the stored headers, and the tags as X-Amz-Tagging.
	header http.Header
	tags   tagging
	// hasMD5 reports that etag is made of the MD5 of the content or of its parts.
	hasMD5 bool
	// isIncomplete reports that the object may have tags or metadata that header lacks.
	isIncomplete bool
}

func (d description) checkComplete() error {
	if d.isIncomplete {
		return errIncomplete
	}
	return nil
}

func (d description) hasLongTags() bool {
	return len(d.header.Get("X-Amz-Tagging")) > maxTaggingHeaderBytes
}

// buildWriteHeader leaves long tags to finishCopy.
func (d description) buildWriteHeader() http.Header {
	header := d.header.Clone()
	if d.hasLongTags() {
		header.Del("X-Amz-Tagging")
	}
	return header
}

// finishCopy takes the result of the write of original's content, and returns that of the whole copy.
func (l location) finishCopy(ctx context.Context, original description, writeErr error) error {
	if writeErr != nil || !original.hasLongTags() {
		return cmp.Or(writeErr, original.checkComplete())
	}
	return l.writeTags(ctx, original)
}

func (l location) writeTags(ctx context.Context, original description) error {
	body, err := xml.Marshal(original.tags)
	if err == nil {
		_, err = l.call(ctx, request{method: http.MethodPut, query: url.Values{"tagging": {""}}, body: bytes.NewReader(body), bodyBytes: int64(len(body))}, nil)
	}
	return cmp.Or(err, original.checkComplete())
}

// readTags returns no tags if the server ignores the subresource and sends the object.
func (l location) readTags(ctx context.Context) (document tagging, _ error) {
	response, err := l.sendRequest(ctx, request{method: http.MethodGet, query: url.Values{"tagging": {""}}})
	if err != nil {
		return document, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxTaggingBytes))
	if err != nil {
		return document, err
	}
	if err = xml.Unmarshal(body, &document); err != nil && response.Header.Get("ETag") != "" {
		return tagging{}, nil
	}
	return document, err
}

// describeResponse completes the response to a GET or HEAD with the object's tags. It
// asks for them always, since S3 reports no tag count to a caller who may not read them.
func (l location) describeResponse(ctx context.Context, received http.Header) (described description, err error) {
	described = description{etag: received.Get("ETag"), header: http.Header{"Content-Type": {"binary/octet-stream"}}}
	described.hasMD5 = !strings.HasPrefix(received.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
	described.isIncomplete = received.Get("X-Amz-Missing-Meta") != ""
	if described.sizeBytes, err = strconv.ParseInt(cmp.Or(received.Get("Content-Length"), "-1"), 10, 64); err != nil {
		return described, fmt.Errorf("read Content-Length: %w", err)
	}
	for name, values := range received {
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			value = strings.Trim(strings.ReplaceAll(value, "aws-chunked", ""), ", ")
		}
		if value != "" && slices.Contains(storedHeaderNames, name) || strings.HasPrefix(name, "X-Amz-Meta-") {
			described.header.Set(name, value)
		}
	}
	document, err := l.readTags(ctx)
	switch {
	case hasStatus(err, http.StatusForbidden) && !l.isTarget && !hasCode(err, codeClockSkew):
		described.isIncomplete = true
	case isUnsupported(err) || hasStatus(err, http.StatusNotFound):
		described.isIncomplete = described.isIncomplete || cmp.Or(received.Get("X-Amz-Tagging-Count"), "0") != "0"
	case err != nil:
		return described, fmt.Errorf("read tags: %w", err)
	}
	described.tags = document
	tags := url.Values{}
	for _, tag := range document.Tags {
		tags.Set(tag.Key, tag.Value)
	}
	if len(tags) > 0 {
		described.header.Set("X-Amz-Tagging", tags.Encode())
	}
	return described, nil
}

// readHeader makes one attempt at a HEAD, or at a GET if the server refuses that.
func (l location) readHeader(ctx context.Context) (http.Header, error) {
	if received, err := l.call(ctx, request{method: http.MethodHead}, nil); !isUnsupported(err) {
		return received, err
	}
	response, err := l.sendRequest(ctx, request{method: http.MethodGet})
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}

func (l location) describeObject(ctx context.Context) (description, error) {
	received, err := l.readHeader(ctx)
	if err != nil {
		return description{}, err
	}
	return l.describeResponse(ctx, received)
}

func (l location) hashContent(ctx context.Context) ([]byte, error) {
	response, err := l.sendRequest(ctx, request{method: http.MethodGet})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, response.Body)
	return hash.Sum(nil), err
}

// haveSameText compares header values. Of two servers, only one may return non-ASCII metadata as RFC 2047 words.
func haveSameText(left, right []string) bool {
	decodeWords := func(value string) string {
		if decoded, err := new(mime.WordDecoder).DecodeHeader(value); err == nil {
			return decoded
		}
		return value
	}
	return slices.EqualFunc(left, right, func(leftValue, rightValue string) bool { return decodeWords(leftValue) == decodeWords(rightValue) })
}

// compareObjects returns errDiffers unless metadata, tags and content are equal. It reads the
// content only if the ETags differ, as they do for a source that is encrypted with KMS. With addsTags it completes
// a copy that was interrupted before finishCopy.
func compareObjects(ctx context.Context, source, target location, addsTags bool) error {
	original, sourceErr := source.describeObject(ctx)
	copied, targetErr := target.describeObject(ctx)
	hasOtherSize := original.sizeBytes >= 0 && original.sizeBytes != copied.sizeBytes
	lacksLongTags := original.hasLongTags() && len(copied.tags.Tags) == 0
	if lacksLongTags {
		original.header = original.buildWriteHeader()
	}
	if original.isIncomplete {
		// What the source withholds now is no reason to replace a copy that has it.
		maps.DeleteFunc(copied.header, func(name string, _ []string) bool { return original.header[name] == nil })
	}
	if err := cmp.Or(sourceErr, targetErr); err != nil || hasOtherSize || !maps.EqualFunc(original.header, copied.header, haveSameText) {
		return cmp.Or(err, errDiffers)
	}
	if original.etag != copied.etag {
		sourceHash, sourceErr := source.hashContent(ctx)
		targetHash, targetErr := target.hashContent(ctx)
		if err := cmp.Or(sourceErr, targetErr); err != nil || !bytes.Equal(sourceHash, targetHash) {
			return cmp.Or(err, errDiffers)
		}
	}
	if lacksLongTags && addsTags {
		return target.writeTags(ctx, original)
	} else if lacksLongTags {
		return errDiffers
	}
	return original.checkComplete()
}

// copyObject commits the copy only if it has the source's ETag, which must be an MD5.
// condition holds the conditional headers of the write.
func copyObject(ctx context.Context, source, target location, listed listedObject, condition http.Header) error {
	if _, suffix, isMultipart := strings.Cut(strings.Trim(listed.ETag, `"`), "-"); isMultipart {
		if partCount, err := strconv.Atoi(suffix); err == nil {
			return copyParts(ctx, source, target, listed, partCount, condition)
		}
	}
	response, err := source.sendRequest(ctx, request{method: http.MethodGet})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	original, err := source.describeResponse(ctx, response.Header)
	if err != nil {
		return err
	}
	sum, err := hex.DecodeString(strings.Trim(original.etag, `"`))
	if err != nil || len(sum) != md5.Size || !original.hasMD5 || original.sizeBytes < 0 || original.sizeBytes > maxPutBytes {
		return errUnverifiable
	}
	if err := listed.checkSize(original.sizeBytes); err != nil {
		return err
	}
	header := original.buildWriteHeader()
	header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum))
	maps.Copy(header, condition)
	_, err = target.relayBody(ctx, response, request{header: header})
	if hasCode(err, "BadDigest") {
		return errETagMismatch
	}
	return target.finishCopy(ctx, original, err)
}

// relayBody writes the body of response, and checks that the target has hashed the same bytes.
func (l location) relayBody(ctx context.Context, response *http.Response, write request) (sum []byte, _ error) {
	if response.ContentLength < 0 {
		return nil, errUnverifiable
	}
	hash := md5.New()
	write.method, write.body, write.bodyBytes = http.MethodPut, io.TeeReader(response.Body, hash), response.ContentLength
	received, err := l.call(ctx, write, nil)
	if err != nil {
		return nil, err
	}
	if sum = hash.Sum(nil); received.Get("ETag") != fmt.Sprintf(`"%x"`, sum) {
		return nil, fmt.Errorf("the target reports the ETag %s for bytes with the MD5 %x", received.Get("ETag"), sum)
	}
	return sum, nil
}

// copyParts keeps the boundaries of the source's parts, and with them its ETag.
func copyParts(ctx context.Context, source, target location, listed listedObject, partCount int, condition http.Header) error {
	original, err := source.describeObject(ctx)
	if err != nil || original.sizeBytes < 0 || partCount < 1 || !original.hasMD5 || original.etag == "" {
		return cmp.Or(err, errUnverifiable)
	}
	if err := listed.checkSize(original.sizeBytes); err != nil {
		return err
	}
	write := multipartWrite{header: original.buildWriteHeader(), condition: condition, sizeBytes: original.sizeBytes, partCount: partCount, expectedETag: original.etag}
	write.writePart = func(_ int, query url.Values) ([]byte, error) {
		read := request{method: http.MethodGet, query: url.Values{"partNumber": query["partNumber"]}, header: http.Header{"If-Match": {original.etag}}}
		response, err := source.sendRequest(ctx, read)
		switch {
		case hasStatus(err, http.StatusPreconditionFailed):
			return nil, errSourceChanged
		case isUnsupported(err) || hasStatus(err, http.StatusRequestedRangeNotSatisfiable):
			return nil, errUnverifiable
		case err != nil:
			return nil, err
		}
		defer response.Body.Close()
		if partCount > 1 && response.ContentLength == original.sizeBytes {
			return nil, errUnverifiable // The server has ignored partNumber.
		}
		return target.relayBody(ctx, response, request{query: query})
	}
	if err = target.writeParts(ctx, write); hasCode(err, "EntityTooSmall") {
		return errUnverifiable // The source allows smaller parts than S3.
	}
	return target.finishCopy(ctx, original, err)
}
