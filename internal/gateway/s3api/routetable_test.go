package s3api

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEveryOperationIsInCredentialTable(t *testing.T) {
	const path = "../../../test/credentials/testdata/routes.txt"
	table := string(testutil.RequireValue(os.ReadFile(path)))
	for _, operation := range slices.Concat(serviceOperations, bucketOperations, objectOperations) {
		if !strings.Contains(table, "\n"+operation.name+" ") {
			t.Errorf("%s has no row in %s; add it there and to the package comment of s3api/auth", operation.name, path)
		}
	}
}
