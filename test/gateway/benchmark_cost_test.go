package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkOperationCost reports the CPU time that gateways and storage nodes spend on one operation of each kind,
// under 32 concurrent clients. Run it with -benchtime=1x.
func BenchmarkOperationCost(b *testing.B) {
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3})
	for _, size := range []struct{ bytes, count int }{{1 << 10, 6000}, {48 << 10, 2000}, {100 << 10, 1000}, {2 << 20, 100}} {
		c := &costTest{bucketTest: newBucketTest(b, cluster), body: generateBody(size.bytes), etags: make([]*string, size.count)}
		c.runForEachObject(c.put)
		measure := func(name string, operation func(index int) error) {
			b.Run(fmt.Sprintf("bytes=%d/%s", size.bytes, name), func(b *testing.B) { c.reportCost(b, operation) })
		}
		measure("put", c.put)
		measure("put-if-match", c.putIfMatch)
		measure("put-if-absent", c.putIfAbsent)
		measure("get", c.get)
		measure("head", c.head)
		measure("presigned-get", c.getPresigned)
		measure("copy", c.copyObject)
		measure("multipart", c.uploadOnePart)
		c.setVersioning(c.gateways[0], types.BucketVersioningStatusEnabled)
		measure("versioned-put", c.put)
	}
}

// costTest has one object for each of etags.
type costTest struct {
	*bucketTest
	body  []byte
	etags []*string
}

func (c *costTest) reportCost(b *testing.B, operation func(index int) error) {
	readCPUSeconds := func(role wire.Role) (seconds float64) {
		for _, node := range c.cluster.ListNodes(role) {
			seconds += node.ReadMetric("process_cpu_seconds_total")
		}
		return seconds
	}
	gatewaySeconds, storageSeconds, start := readCPUSeconds(wire.RoleGateway), readCPUSeconds(wire.RoleStorage), time.Now()
	c.runForEachObject(operation)
	count := float64(len(c.etags))
	b.ReportMetric(count/time.Since(start).Seconds(), "operations/s")
	b.ReportMetric(1e6*(readCPUSeconds(wire.RoleGateway)-gatewaySeconds)/count, "gateway-µs")
	b.ReportMetric(1e6*(readCPUSeconds(wire.RoleStorage)-storageSeconds)/count, "storage-µs")
	b.ReportMetric(0, "ns/op")
}

func formatCostKey(kind string, index int) *string { return new(fmt.Sprintf("%s/%06d", kind, index)) }

func (c *costTest) sendPut(index int, input s3.PutObjectInput) error {
	input.Bucket, input.Body = c.bucket, bytes.NewReader(c.body)
	output, err := c.gateways[0].PutObject(c.Context(), &input)
	if err == nil {
		c.etags[index] = output.ETag
	}
	return err
}

func (c *costTest) put(index int) error {
	return c.sendPut(index, s3.PutObjectInput{Key: formatCostKey("object", index)})
}

func (c *costTest) putIfMatch(index int) error {
	return c.sendPut(index, s3.PutObjectInput{Key: formatCostKey("object", index), IfMatch: c.etags[index]})
}

func (c *costTest) putIfAbsent(index int) error {
	return c.sendPut(index, s3.PutObjectInput{Key: formatCostKey("new", index), IfNoneMatch: new("*")})
}

func (c *costTest) get(index int) error {
	_, err := c.gateways[0].Get(c.Context(), *c.bucket, *formatCostKey("object", index))
	return err
}

func (c *costTest) head(index int) error {
	_, err := c.gateways[0].HeadObject(c.Context(), &s3.HeadObjectInput{Bucket: c.bucket, Key: formatCostKey("object", index)})
	return err
}

func (c *costTest) getPresigned(index int) error {
	presigned, err := s3.NewPresignClient(c.gateways[0].Client).PresignGetObject(c.Context(), &s3.GetObjectInput{Bucket: c.bucket, Key: formatCostKey("object", index)})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, presigned.URL, nil)
	if err != nil {
		return err
	}
	response, err := c.gateways[0].Options().HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if count, err := io.Copy(io.Discard, response.Body); err != nil || count != int64(len(c.body)) {
		return fmt.Errorf("status %d with %d bytes and error %w, expected %d bytes", response.StatusCode, count, err, len(c.body))
	}
	return nil
}

func (c *costTest) copyObject(index int) error {
	source := *c.bucket + "/" + *formatCostKey("object", index)
	_, err := c.gateways[0].CopyObject(c.Context(), &s3.CopyObjectInput{Bucket: c.bucket, Key: formatCostKey("copy", index), CopySource: &source})
	return err
}

func (c *costTest) uploadOnePart(index int) error {
	gateway, key, number := c.gateways[0], formatCostKey("multipart", index), new(int32(1))
	upload, err := gateway.CreateMultipartUpload(c.Context(), &s3.CreateMultipartUploadInput{Bucket: c.bucket, Key: key})
	if err != nil {
		return err
	}
	part, err := gateway.UploadPart(c.Context(), &s3.UploadPartInput{Bucket: c.bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(c.body)})
	if err != nil {
		return err
	}
	_, err = gateway.CompleteMultipartUpload(c.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: c.bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: number}}},
	})
	return err
}

func (c *costTest) runForEachObject(operation func(index int) error) {
	var clients errgroup.Group
	clients.SetLimit(32)
	for index := range c.etags {
		clients.Go(func() error { return operation(index) })
	}
	harness.RequireNoError(c, clients.Wait())
}
