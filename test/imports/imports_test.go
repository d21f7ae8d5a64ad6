// Package imports checks the import rules through every level of indirection.
package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/harbornote/shredstore/"

// listDependencies returns the packages of this module that the packages under root reach.
// All paths are relative to the module.
func listDependencies(t *testing.T, root string) (dependencies []string) {
	t.Helper()
	output, err := exec.Command("go", "list", "-deps", module+root+"/...").Output()
	if err != nil || !strings.Contains(string(output), module+root) {
		t.Fatalf("list dependencies of %s: %v", root, err)
	}
	for dependency := range strings.FieldsSeq(string(output)) {
		if path, isInModule := strings.CutPrefix(dependency, module); isInModule {
			dependencies = append(dependencies, path)
		}
	}
	return dependencies
}

func TestForbiddenPackagesAreUnreachable(t *testing.T) {
	keyHolders := []string{"gateway", "keyservice", "controller", "crypto/envelope", "crypto/keytree", "crypto/seal"}
	for importer, forbidden := range map[string][]string{
		"internal/gateway":    {"keyservice", "controller", "storage"},
		"internal/keyservice": {"gateway", "controller", "storage"},
		"internal/controller": {"gateway", "keyservice", "storage"},
		"internal/storage":    keyHolders,
		"internal/backup":     keyHolders,
	} {
		for _, dependency := range listDependencies(t, importer) {
			for _, root := range forbidden {
				if strings.HasPrefix(dependency+"/", "internal/"+root+"/") {
					t.Errorf("%s reaches %s", importer, dependency)
				}
			}
		}
	}
}

func TestPublicPackagesReachNoServerPackage(t *testing.T) {
	for importer, allowed := range map[string][]string{
		"receipt": nil,
		"client":  {"api/adminapi", "api/liveness", "api/sigv4", "sys/wait", "sys/wipe"},
	} {
		for _, dependency := range listDependencies(t, importer) {
			if name, isInternal := strings.CutPrefix(dependency, "internal/"); isInternal && !slices.Contains(allowed, name) {
				t.Errorf("%s reaches %s", importer, dependency)
			}
		}
	}
}

// Package node imports every role.
func TestServersDoNotReachThePublicClient(t *testing.T) {
	if slices.Contains(listDependencies(t, "internal/node"), "client") {
		t.Error("internal/node reaches client, expected only internal/api/adminapi")
	}
}
