package harness

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/client"
)

// Device keeps a copy of the keys of one user by following the change feed.
type Device struct {
	UserID string
	// Request is that of the next page.
	Request client.ChangesRequest
	// Objects holds the last change of each key that exists.
	Objects map[string]client.Change
	// ExpiryCount counts how often the device had to start again.
	ExpiryCount int
}

// Synchronize applies pages until one has no more, and returns their changes. After an error it can be called again.
func (d *Device) Synchronize(ctx context.Context, api *client.Client) (changes []client.Change, _ error) {
	for {
		if d.Request.Cursor == "" {
			d.Objects = map[string]client.Change{}
		}
		page, err := api.ListChanges(ctx, d.UserID, d.Request)
		if errors.Is(err, client.ErrCursorExpired) && d.Request.Cursor != "" {
			d.Request.Cursor, d.ExpiryCount = "", d.ExpiryCount+1
			continue
		} else if err != nil {
			return changes, err
		}
		if err := d.applyPage(page); err != nil {
			return changes, err
		}
		if changes = append(changes, page.Changes...); !page.HasMore {
			return changes, nil
		}
	}
}

func (d *Device) applyPage(page client.ChangesPage) error {
	if d.Request.MaxKeys != 0 && len(page.Changes) > d.Request.MaxKeys {
		return fmt.Errorf("the page has %d changes, expected at most %d", len(page.Changes), d.Request.MaxKeys)
	}
	isReported := map[string]bool{}
	for _, change := range page.Changes {
		if isReported[change.Key] {
			return fmt.Errorf("the page has the key %q twice", change.Key)
		}
		isReported[change.Key], d.Objects[change.Key] = true, change
		if change.Type == client.ChangeDelete {
			delete(d.Objects, change.Key)
		}
	}
	d.Request.Cursor = page.Cursor
	return nil
}
