package s3api

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

func BenchmarkEncodeObjectPage(b *testing.B) {
	objects := make([]model.ObjectInfo, maxPageSize)
	for index := range objects {
		objects[index] = model.ObjectInfo{
			Key: fmt.Sprintf("album-001/photo-%07d.jpg", index), Size: int64(index), LastModified: time.Now(),
			Digest: model.Digest{ETag: fmt.Sprintf("%032x", index), Checksum: "CRC32:AAAAAA=="},
		}
	}
	var response httpserver.Response
	for b.Loop() {
		response = httpserver.Response{Body: response.Body[:0]}
		finishObjectPage(&page[model.ObjectInfo]{Listing: s3apitest.NewListing(objects), Writer: s3xml.Start(&response, "ListBucketResult", s3xml.Namespace)}, false)
	}
}
