package checksum

import (
	"encoding/base64"
	"testing"

	"pgregory.net/rapid"
)

func TestCombineFullObjectEqualsChecksumOfConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom(Algorithms).Filter((*Algorithm).IsCRC).Draw(t, "algorithm")
		whole := algorithm.NewHash()
		var parts []Part
		for _, data := range rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 5000)).Draw(t, "parts") {
			part := algorithm.NewHash()
			part.Write(data)
			whole.Write(data)
			parts = append(parts, Part{Sum: part.Sum(nil), SizeBytes: int64(len(data))})
		}
		if actual, expected := algorithm.CombineFullObject(parts), base64.StdEncoding.EncodeToString(whole.Sum(nil)); actual != expected {
			t.Fatalf("%s = %s, expected %s", algorithm.Name, actual, expected)
		}
	})
}
