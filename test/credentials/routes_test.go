package credentials

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// route is a row of testdata/routes.txt, which describes the columns.
type route struct {
	name, method, target, permissions, scope string
}

func readRoutes(t *testing.T) (routes []route) {
	for line := range strings.Lines(string(testutil.RequireValue(os.ReadFile("testdata/routes.txt")))) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] == "#" {
			continue
		}
		if len(fields) != 5 {
			t.Fatalf("row %q has %d columns, expected 5", line, len(fields))
		}
		routes = append(routes, route{fields[0], fields[1], fields[2], fields[3], fields[4]})
	}
	return routes
}

// admits reports whether an access key with permissions may use the route.
func (r route) admits(permissions []string) bool {
	isMissing := func(name string) bool { return !slices.Contains(permissions, name) }
	return r.permissions == "any" || slices.ContainsFunc(strings.Split(r.permissions, "|"), func(alternative string) bool {
		return !slices.ContainsFunc(strings.Split(alternative, "+"), isMissing)
	})
}
