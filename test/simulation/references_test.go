package simulation

import (
	"errors"
	"net/http"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Earlier Go clients send U+FFFD for each byte that is not UTF-8, so two references would become one.
func TestNewReferenceWithAReplacementCharacterIsRefused(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "halina"))
		for _, path := range []string{"holds", "erasures"} {
			body := map[string]any{"users": []string{"halina"}, "reference": "M\uFFFDller"}
			if err := c.admin.Call(c.t.Context(), client.Request{Method: http.MethodPost, Path: path, Body: body}, nil); !errors.Is(err, client.ErrInvalid) {
				c.t.Errorf("POST %s = %v, expected ErrInvalid", path, err)
			}
		}
	})
}
