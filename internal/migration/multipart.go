package migration

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// multipartWrite describes one multipart upload.
type multipartWrite struct {
	header, condition http.Header
	sizeBytes         int64
	partCount         int
	// expectedETag may be empty.
	expectedETag string
	// writePart uploads the part at index with query, and returns its MD5.
	writePart func(index int, query url.Values) ([]byte, error)
}

// writeParts completes the upload, or aborts it.
func (l location) writeParts(ctx context.Context, write multipartWrite) (err error) {
	l.abortEarlierUploads(ctx)
	var created struct {
		UploadID string `xml:"UploadId"`
	}
	if _, err := l.call(ctx, request{method: http.MethodPost, query: url.Values{"uploads": {""}}, header: write.header}, &created); err != nil {
		return err
	}
	upload := url.Values{"uploadId": {created.UploadID}}
	defer func() {
		if err != nil {
			abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_, _ = l.call(abortContext, request{method: http.MethodDelete, query: upload}, nil) // The upload expires in any case.
		}
	}()
	var sums []byte
	completion := bytes.NewBufferString("<CompleteMultipartUpload>")
	for index := range write.partCount {
		sum, err := write.writePart(index, url.Values{"uploadId": upload["uploadId"], "partNumber": {strconv.Itoa(index + 1)}})
		if err != nil {
			return fmt.Errorf("part %d: %w", index+1, err)
		}
		sums = append(sums, sum...)
		fmt.Fprintf(completion, "<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", index+1, sum)
	}
	etag := fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), write.partCount)
	if write.expectedETag != "" && etag != write.expectedETag {
		return errETagMismatch
	}
	completion.WriteString("</CompleteMultipartUpload>")
	header := http.Header{"X-Amz-Mp-Object-Size": {strconv.FormatInt(write.sizeBytes, 10)}}
	maps.Copy(header, write.condition)
	var result struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
		ETag    string
	}
	_, err = l.call(ctx, request{method: http.MethodPost, query: upload, header: header, body: completion, bodyBytes: int64(completion.Len())}, &result)
	if err == nil && result.ETag != etag {
		err = fmt.Errorf("the target reports the ETag %s for parts with the ETag %s", result.ETag, etag)
	}
	return err
}

// abortEarlierUploads frees the quota that the uploads of an interrupted run hold for this object. The gateway
// refuses that for a user whom the app may have used. Errors are ignored, because such an upload expires in any case.
func (l location) abortEarlierUploads(ctx context.Context) {
	var listed struct {
		Uploads []struct {
			Key      string
			UploadID string `xml:"UploadId"`
		} `xml:"Upload"`
	}
	bucket := location{service: l.service, bucket: l.bucket}
	_, _ = bucket.call(ctx, request{method: http.MethodGet, query: url.Values{"uploads": {""}, "prefix": {l.key}, "encoding-type": {"url"}}}, &listed)
	header := http.Header{http.CanonicalHeaderKey(adminapi.MigrationHeader): {adminapi.MigrationReplace}}
	for _, upload := range listed.Uploads {
		if key, err := url.QueryUnescape(upload.Key); err == nil && key == l.key {
			_, _ = l.call(ctx, request{method: http.MethodDelete, query: url.Values{"uploadId": {upload.UploadID}}, header: header}, nil)
		}
	}
}
