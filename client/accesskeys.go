package client

import (
	"context"
	"net/http"
)

// CreateAccessKey returns a new, durable credential with its secret. If the
// error wraps ErrUnavailable the key may exist; ListAccessKeys shows it.
func (c *Client) CreateAccessKey(ctx context.Context, request CreateAccessKeyRequest) (AccessKey, error) {
	var key AccessKey
	err := c.Call(ctx, Request{Method: http.MethodPost, Path: "access-keys", Body: request, AtMostOnce: true}, &key)
	return key, err
}

// ListAccessKeys returns every valid credential, without secrets.
func (c *Client) ListAccessKeys(ctx context.Context) ([]AccessKey, error) {
	var response AccessKeysResponse
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "access-keys"}, &response)
	return response.AccessKeys, err
}

// RevokeAccessKey durably revokes the credential accessKeyID (DELETE
// access-keys/ID). It is idempotent. The error wraps ErrNotFound if the key
// never existed, and ErrConflict if it is the last with the admin permission.
//
// It returns nil only once no gateway accepts the key. If one does not answer, the call waits for the end of its
// lease, beyond Config.RetryTimeout. A client that revokes its own key cannot wait that long, and gets ErrDenied.
func (c *Client) RevokeAccessKey(ctx context.Context, accessKeyID string) error {
	return c.Call(ctx, Request{Method: http.MethodDelete, Path: "access-keys/" + accessKeyID, waitsForCapacity: true}, nil)
}
