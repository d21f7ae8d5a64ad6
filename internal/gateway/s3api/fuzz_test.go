package s3api

import (
	"testing"
)

func FuzzRangeStaysWithinObject(f *testing.F) {
	f.Add("bytes=0-9223372036854775807", uint32(10))
	f.Add("bytes=-5", uint32(0))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		specifier, isValid := parseRangeSpecifier(header)
		selected, isSatisfiable := specifier.resolve(int64(size))
		if isValid && isSatisfiable && (selected.offset < 0 || selected.length <= 0 || selected.offset+selected.length > int64(size)) {
			t.Errorf("%q of %d bytes selects %+v", header, size, selected)
		}
	})
}
