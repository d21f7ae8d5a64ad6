package receipt

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// ComputeFingerprint returns a value that people compare to confirm that they hold the
// same trust file, however it was formatted or encoded: 16 groups of 4 hexadecimal digits.
func (t *Trust) ComputeFingerprint() string {
	const groupBytes = 2
	sum := sha256.Sum256(fmt.Appendf(nil, "shredstore trust v1\n%s\n%t\n%x\n", t.Cluster, t.RequireTPM, t.Members.Hash()))
	var groups []string
	for group := range slices.Chunk(sum[:], groupBytes) {
		groups = append(groups, fmt.Sprintf("%x", group))
	}
	return strings.Join(groups, " ")
}
