package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// usageTimeout allows for the first request about a user with millions of objects.
const usageTimeout = 10 * time.Minute

// GetUsage returns the totals of one user. It needs the permission read.
func (c *Client) GetUsage(ctx context.Context, userID string) (usage Usage, err error) {
	if err = ValidateUserID(userID); err == nil {
		err = c.Call(ctx, Request{Method: http.MethodGet, Path: "usage/" + userID, Wait: usageTimeout}, &usage)
	}
	return usage, err
}

// GetBucketDefaults needs the permission admin or audit.
func (c *Client) GetBucketDefaults(ctx context.Context) (BucketDefaults, error) {
	return getJSON[BucketDefaults](ctx, c, "bucket-defaults")
}

// SetBucketDefaults replaces the whole document. It needs the permission admin.
func (c *Client) SetBucketDefaults(ctx context.Context, document json.RawMessage) (BucketDefaults, error) {
	return postJSON[BucketDefaults](ctx, c, "bucket-defaults", document)
}
