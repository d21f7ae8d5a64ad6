package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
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

// Quota limits what a user stores. A nil field takes the limit of the bucket defaults, and zero sets none.
type Quota = adminapi.Quota

// SetQuota replaces the quota of one user. Writes beyond it fail with ErrQuota. It needs the permission admin.
func (c *Client) SetQuota(ctx context.Context, userID string, quota Quota) error {
	if err := cmp.Or(ValidateUserID(userID), quota.Validate()); err != nil {
		return err
	}
	_, err := postJSON[Quota](ctx, c, "quotas/"+userID, quota)
	return err
}

// GetBucketDefaults needs the permission admin or audit.
func (c *Client) GetBucketDefaults(ctx context.Context) (BucketDefaults, error) {
	return getJSON[BucketDefaults](ctx, c, "bucket-defaults")
}

// SetBucketDefaults replaces the whole document. It needs the permission admin.
func (c *Client) SetBucketDefaults(ctx context.Context, document json.RawMessage) (BucketDefaults, error) {
	return postJSON[BucketDefaults](ctx, c, "bucket-defaults", document)
}
