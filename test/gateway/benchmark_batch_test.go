package gateway_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkBatches compares a batch and a rename with the S3 requests that they replace. It reports the duration of each,
// and the CPU time of the gateways and storage nodes, which includes what they do anyway. Run it with -benchtime=1x.
func BenchmarkBatches(b *testing.B) {
	t := newBucketTest(b, harness.Start(b, harness.Options{KeyNodeCount: 3}))
	measure := func(name string, count int, run func(index int)) {
		startedAt := time.Now()
		processorTime := measureProcessorTime(t.cluster, wire.RoleGateway|wire.RoleStorage, func() {
			for index := range count {
				run(index)
			}
		})
		reportMilliseconds(b, name, time.Since(startedAt)/time.Duration(count))
		reportMilliseconds(b, name+"-CPU", processorTime/time.Duration(count))
	}
	var gets []client.BatchOperation
	for index := range 100 {
		gets = append(gets, newGet("thumbnails/"+strconv.Itoa(index)))
		t.putBody(gets[index].Key, generateBody(8<<10))
	}
	measure("batch-of-gets", 100, func(int) { t.requireSuccess(t.runBatch("", gets...)) })
	measure("sequential-gets", 20, func(int) {
		for _, get := range gets {
			t.requireSuccess(t.gateways[0].Get(b.Context(), *t.bucket, get.Key))
		}
	})
	t.putBody("0", generateBody(40<<20))
	measure("copy", 3, func(int) {
		t.requireSuccess(t.gateways[0].CopyObject(b.Context(), &s3.CopyObjectInput{Bucket: t.bucket, Key: new("copy"), CopySource: new(*t.bucket + "/0")}))
	})
	measure("rename", 200, func(index int) {
		input := s3.RenameObjectInput{Bucket: t.bucket, Key: new(strconv.Itoa(index + 1)), RenameSource: new(strconv.Itoa(index))}
		t.requireSuccess(t.gateways[0].RenameObject(b.Context(), &input))
	})
}
