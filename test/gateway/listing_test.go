package gateway_test

import (
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func (t *bucketTest) listNames(gatewayIndex int) (names []string) {
	for pages := s3.NewListObjectsV2Paginator(t.gateways[gatewayIndex], &s3.ListObjectsV2Input{Bucket: t.bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		harness.RequireNoError(t, err)
		for _, object := range page.Contents {
			names = append(names, *object.Key)
		}
	}
	return names
}

// testListingOfSeveralScanPages uses long names, so that the summaries exceed the
// 4 MiB of one storage reply. Gateway 0 scans for changes, and gateway 1 scans all.
func testListingOfSeveralScanPages(t *bucketTest) {
	names := make([]string, 6000)
	putName := func(index int) error {
		names[index] = fmt.Sprintf("%01000d", index)
		return t.gateways[0].Put(t.Context(), *t.bucket, names[index], nil)
	}
	harness.RequireNoError(t, putName(0))
	t.listNames(0)
	t.runConcurrently(len(names), putName)
	for gatewayIndex := range t.gateways {
		if listed := t.listNames(gatewayIndex); !slices.Equal(listed, names) {
			t.Fatalf("gateway %d listed %d names, expected the %d written ones in order", gatewayIndex, len(listed), len(names))
		}
	}
}
