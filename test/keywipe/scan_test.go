package keywipe_test

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// patternBytes is the size of one vector register and one AES round key.
	patternBytes = 16
	windowBytes  = 1 << 20
)

// smallCacheArguments keep a scan short. By default a key node reserves address space for half of the machine's memory.
var smallCacheArguments = map[wire.Role][]string{wire.RoleKey: {"--wrapped-key-cache-users", "100000"}}

// secrets maps the name of a secret to the byte strings that reveal half of it.
type secrets map[string][][]byte

// addBytes adds material, and the two forms in which HMAC pads it.
func (s secrets) addBytes(name string, material []byte) {
	for _, pad := range []byte{0, 0x36, 0x5c} {
		padded := bytes.Repeat([]byte{pad}, len(material))
		subtle.XORBytes(padded, padded, material)
		s[name] = slices.AppendSeq(s[name], slices.Chunk(padded, patternBytes))
	}
}

func (s secrets) addKeys(name string, keys []keymem.Key) {
	for _, key := range keys {
		key.Expose(func(material []byte) { s.addBytes(name, material) })
	}
}

// scanMemory returns the names of the secrets in any writable mapping of node,
// which is a child process of the test. That includes the mappings that a core
// dump omits.
func (s secrets) scanMemory(t *testing.T, node *harness.Node) []string {
	t.Helper()
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.PID))
	harness.RequireNoError(t, err)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", node.PID))
	harness.RequireNoError(t, err)
	defer memory.Close()

	addresses := map[string][]int64{}
	buffer, zeros := make([]byte, windowBytes+patternBytes), make([]byte, windowBytes+patternBytes)
	for line := range strings.Lines(string(mappings)) {
		var start, end int64
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		for ; err == nil && strings.HasPrefix(permissions, "rw") && start < end; start += windowBytes {
			window := buffer[:min(int64(len(buffer)), end-start)]
			// A mapping may have been removed since it was listed.
			if _, err := memory.ReadAt(window, start); err == nil && !bytes.HasPrefix(zeros, window) {
				s.searchWindow(window, start, addresses)
			}
		}
	}
	for name, found := range addresses {
		t.Logf("%s holds the %s at %#x", node.Name, name, found)
	}
	return slices.Sorted(maps.Keys(addresses))
}

func (s secrets) searchWindow(window []byte, start int64, addresses map[string][]int64) {
	for name, patterns := range s {
		for _, pattern := range patterns {
			if offset := bytes.Index(window, pattern); offset >= 0 {
				addresses[name] = append(addresses[name], start+int64(offset))
			}
		}
	}
}
