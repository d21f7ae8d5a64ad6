// Package imports checks the import rules through every level of indirection.
package imports

import (
	"os/exec"
	"strings"
	"testing"
)

const module = "github.com/harbornote/shredstore/"

func TestForbiddenPackagesAreUnreachable(t *testing.T) {
	keyHolders := []string{"gateway", "keyservice", "controller", "crypto/envelope", "crypto/keytree", "crypto/seal"}
	for importer, forbidden := range map[string][]string{
		"internal/gateway":    {"keyservice", "controller", "storage"},
		"internal/keyservice": {"gateway", "controller", "storage"},
		"internal/controller": {"gateway", "keyservice", "storage"},
		"internal/storage":    keyHolders,
		"internal/backup":     keyHolders,
		"receipt":             {""},
	} {
		output, err := exec.Command("go", "list", "-deps", module+importer+"/...").Output()
		if err != nil || !strings.Contains(string(output), module+importer) {
			t.Fatalf("list dependencies of %s: %v", importer, err)
		}
		for dependency := range strings.FieldsSeq(string(output)) {
			name, isInternal := strings.CutPrefix(dependency, module+"internal/")
			// The request signer is shared with clients and holds no gateway logic.
			if !isInternal || name == "gateway/sigv4" {
				continue
			}
			for _, root := range forbidden {
				if root == "" || name == root || strings.HasPrefix(name, root+"/") {
					t.Errorf("%s reaches internal/%s", importer, name)
				}
			}
		}
	}
}
