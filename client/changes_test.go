package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/client"
)

func TestFollowChangesPassesTheEndOfEachPass(t *testing.T) {
	// Each page is indexed by the cursor of its request.
	pages := map[string]string{
		"":  `{"cursor": "a", "has_more": true}`,
		"a": `{"cursor": "b"}`,
		"b": `{"cursor": "c"}`,
		"c": `{"cursor": "d", "has_more": true, "changes": [{"key": "note"}]}`,
		"d": `{"cursor": "e"}`,
	}
	cluster := newTestClient(t, client.Config{}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cursor := r.URL.Query().Get("cursor")
		if isPassOpen := cursor == "" || cursor == "a" || cursor == "d"; r.URL.Query().Has("wait") == isPassOpen {
			t.Errorf("query = %s, expected a wait only between passes", r.URL.RawQuery)
		}
		if pages[cursor] == "" {
			w.WriteHeader(http.StatusGone)
		}
		fmt.Fprint(w, pages[cursor])
	}))
	var cursors []string
	err := cluster.FollowChanges(t.Context(), "halina", client.ChangesRequest{}, func(page client.ChangesPage) error {
		cursors = append(cursors, page.Cursor)
		return nil
	})
	if expected := []string{"b", "d", "e"}; !slices.Equal(cursors, expected) || !errors.Is(err, client.ErrErased) {
		t.Errorf("cursors = %q with error %v, expected %q and ErrErased", cursors, err, expected)
	}
}
