package harness

import (
	"context"

	"github.com/harbornote/shredstore/client"
)

// Worker follows the feed of changed users. The zero value starts it at its first call.
type Worker struct{ Cursor string }

// Drain returns the users of all pages up to the end of the feed. After an error it returns those so far.
func (w *Worker) Drain(ctx context.Context, api *client.Client) (users map[string]bool, _ error) {
	users = map[string]bool{}
	for {
		page, err := api.ListChangedUsers(ctx, w.Cursor, 0)
		if err != nil {
			return users, err
		}
		for _, userID := range page.Users {
			users[userID] = true
		}
		if w.Cursor = page.Cursor; !page.HasMore {
			return users, nil
		}
	}
}
