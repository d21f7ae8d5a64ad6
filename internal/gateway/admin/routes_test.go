package admin

import (
	"os"
	"regexp"
	"testing"

	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEveryAdminRouteIsInCredentialTable(t *testing.T) {
	const path = "../../../test/credentials/testdata/routes.txt"
	table := testutil.RequireValue(os.ReadFile(path))
	for _, route := range ListRoutes(new(userdata.Store), nil) {
		if !regexp.MustCompile(`(?m)^Admin +` + route.Method + ` +` + regexp.QuoteMeta(route.Path) + ` `).Match(table) {
			t.Errorf("%s %s has no row in %s; add it there and to the package comment of s3api/auth", route.Method, route.Path, path)
		}
	}
}
