package harness

import (
	"math/bits"
	"os"
	"path/filepath"
	"testing"
)

func TestFlipBitChangesOneBitOfEveryValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for value := range 256 {
		RequireNoError(t, os.WriteFile(path, []byte{0, byte(value)}, 0o600))
		RequireNoError(t, FlipBit(path, 1))
		content, err := os.ReadFile(path)
		RequireNoError(t, err)
		if bits.OnesCount8(content[1]^byte(value)) != 1 {
			t.Fatalf("value %#x became %#x, expected one inverted bit", value, content[1])
		}
	}
}
