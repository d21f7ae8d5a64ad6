package values

import (
	"reflect"
	"testing"
)

func FuzzDecodePackSummary(f *testing.F) {
	f.Add((&packSummary{tableBytes: packRowBytes, blockAddresses: []Address{1}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		summary, err := decodePackSummary(data)
		if err != nil {
			return
		}
		if decoded, err := decodePackSummary(summary.encode()); err != nil || !reflect.DeepEqual(decoded, summary) {
			t.Fatalf("summary %+v became %+v with error %v", summary, decoded, err)
		}
	})
}
