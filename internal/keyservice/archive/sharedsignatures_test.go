package archive

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEachSegmentIsSignedOnceAndAFailureIsNotKept(t *testing.T) {
	var shared SharedSignatures
	_, err := shared.signSegment("failed", func() ([]byte, error) { return nil, wire.ErrUnavailable })
	testutil.RequireError(t, err, wire.ErrUnavailable)
	testutil.RequireValue(shared.signSegment("failed", func() ([]byte, error) { return []byte{1}, nil }))
	const segmentCount, writerCount = 3 * maxSharedSignatureCount, 4
	signatureCount := 0
	for index := range segmentCount * writerCount {
		name := fmt.Sprint("segment-", index/writerCount)
		signature := testutil.RequireValue(shared.signSegment(name, func() ([]byte, error) {
			signatureCount++
			return []byte(name), nil
		}))
		if string(signature) != name {
			t.Fatalf("%s has the signature of %s", name, signature)
		}
	}
	if signatureCount != segmentCount || len(shared.recent) > maxSharedSignatureCount {
		t.Errorf("%d signatures were made and %d kept, expected %d and at most %d", signatureCount, len(shared.recent), segmentCount, maxSharedSignatureCount)
	}
}
