package s3api

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
)

func BenchmarkEncodeObjectPage(b *testing.B) {
	objects := make([]ObjectInfo, maxPageSize)
	for index := range objects {
		objects[index] = ObjectInfo{
			Key: fmt.Sprintf("album-001/photo-%07d.jpg", index), Size: int64(index), LastModified: time.Now(),
			Digest: Digest{ETag: fmt.Sprintf("%032x", index), Checksum: "CRC32:AAAAAA=="},
		}
	}
	var response httpserver.Response
	for b.Loop() {
		response = httpserver.Response{Body: response.Body[:0]}
		finishObjectPage(&page[ObjectInfo]{Listing: Listing[ObjectInfo]{Entries: objects}, xmlWriter: startXML(&response, "ListBucketResult", xmlNamespace)}, false)
	}
}
