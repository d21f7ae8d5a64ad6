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
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

var (
	storedHeaderNames = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

	errSourceChanged = errors.New("the source object changed during the copy")
)

// description is what an object has besides its content.
type description struct {
	etag      string
	sizeBytes int64
	// header has the stored headers, and the tags as X-Amz-Tagging.
	header http.Header
	// hasMD5 reports that etag is made of the MD5 of the content or of its parts.
	hasMD5 bool
}

// describeResponse completes the response to a GET or HEAD with the object's tags. It
// asks for them always, since S3 reports no tag count to a caller who may not read them.
func (l location) describeResponse(ctx context.Context, received http.Header) (described description, err error) {
	described = description{etag: received.Get("ETag"), header: http.Header{"Content-Type": {"binary/octet-stream"}}}
	described.hasMD5 = !strings.HasPrefix(received.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
	if described.sizeBytes, err = strconv.ParseInt(received.Get("Content-Length"), 10, 64); err != nil {
		return described, fmt.Errorf("read Content-Length: %w", err)
	}
	if count := received.Get("X-Amz-Missing-Meta"); count != "" {
		return described, &statusError{http.StatusNotImplemented, "MissingMetadata", "the source cannot send " + count + " metadata entries as headers"}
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
	var tagging struct {
		XMLName xml.Name                      `xml:"Tagging"`
		Tags    []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if _, err := l.call(ctx, request{method: http.MethodGet, query: url.Values{"tagging": {""}}}, &tagging); err != nil {
		return described, fmt.Errorf("read tags: %w", err)
	}
	tags := url.Values{}
	for _, tag := range tagging.Tags {
		tags.Set(tag.Key, tag.Value)
	}
	if len(tags) > 0 {
		described.header.Set("X-Amz-Tagging", tags.Encode())
	}
	return described, nil
}

func (l location) describeObject(ctx context.Context) (description, error) {
	received, err := l.call(ctx, request{method: http.MethodHead}, nil)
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

// compareObjects compares metadata, tags and content. It reads the content only if the
// ETags differ, as they do for a source that is encrypted with KMS.
func compareObjects(ctx context.Context, source, target location) (areEqual bool, _ error) {
	original, sourceErr := source.describeObject(ctx)
	copied, targetErr := target.describeObject(ctx)
	if err := cmp.Or(sourceErr, targetErr); err != nil || original.sizeBytes != copied.sizeBytes || !maps.EqualFunc(original.header, copied.header, slices.Equal) {
		return false, err
	}
	if original.etag == copied.etag {
		return true, nil
	}
	sourceHash, sourceErr := source.hashContent(ctx)
	targetHash, targetErr := target.hashContent(ctx)
	return bytes.Equal(sourceHash, targetHash), cmp.Or(sourceErr, targetErr)
}

// copyObject commits the copy only if it has the source's ETag, where that is an MD5.
// condition holds the conditional headers of the write.
func copyObject(ctx context.Context, source, target location, listedETag string, condition http.Header) error {
	if _, suffix, isMultipart := strings.Cut(strings.Trim(listedETag, `"`), "-"); isMultipart {
		if partCount, err := strconv.Atoi(suffix); err == nil {
			return copyParts(ctx, source, target, partCount, condition)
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
	if sum, err := hex.DecodeString(strings.Trim(original.etag, `"`)); err == nil && len(sum) == md5.Size && original.hasMD5 {
		original.header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum))
	}
	maps.Copy(original.header, condition)
	_, err = target.relayBody(ctx, response, request{header: original.header})
	return err
}

// relayBody writes the body of response, and checks that the target has hashed the same bytes.
func (l location) relayBody(ctx context.Context, response *http.Response, write request) (sum []byte, _ error) {
	if response.ContentLength < 0 {
		return nil, errors.New("the source sent no Content-Length")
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
func copyParts(ctx context.Context, source, target location, partCount int, condition http.Header) (err error) {
	original, err := source.describeObject(ctx)
	if err != nil {
		return err
	}
	var created struct {
		UploadID string `xml:"UploadId"`
	}
	if _, err := target.call(ctx, request{method: http.MethodPost, query: url.Values{"uploads": {""}}, header: original.header}, &created); err != nil {
		return err
	}
	upload := url.Values{"uploadId": {created.UploadID}}
	defer func() {
		if err != nil {
			abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_, _ = target.call(abortContext, request{method: http.MethodDelete, query: upload}, nil) // The upload expires in any case.
		}
	}()
	var sums []byte
	completion := bytes.NewBufferString("<CompleteMultipartUpload>")
	for number := 1; number <= partCount; number++ {
		sum, err := copyPart(ctx, source, target, original.etag, url.Values{"uploadId": upload["uploadId"], "partNumber": {strconv.Itoa(number)}})
		if err != nil {
			return fmt.Errorf("part %d: %w", number, err)
		}
		sums = append(sums, sum...)
		fmt.Fprintf(completion, "<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", number, sum)
	}
	if etag := fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), partCount); original.hasMD5 && etag != original.etag {
		return fmt.Errorf("the parts that were read have the ETag %s, and the source reports %s", etag, original.etag)
	}
	completion.WriteString("</CompleteMultipartUpload>")
	header := http.Header{"X-Amz-Mp-Object-Size": {strconv.FormatInt(original.sizeBytes, 10)}}
	maps.Copy(header, condition)
	_, err = target.call(ctx, request{method: http.MethodPost, query: upload, header: header, body: completion, bodyBytes: int64(completion.Len())}, nil)
	return err
}

func copyPart(ctx context.Context, source, target location, etag string, part url.Values) (sum []byte, _ error) {
	response, err := source.sendRequest(ctx, request{method: http.MethodGet, query: url.Values{"partNumber": part["partNumber"]}, header: http.Header{"If-Match": {etag}}})
	if hasStatus(err, http.StatusPreconditionFailed) {
		return nil, errSourceChanged
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return target.relayBody(ctx, response, request{query: part})
}
