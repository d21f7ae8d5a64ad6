package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// ValidateUserID returns an error that wraps ErrInvalid unless userID has 1 to
// 63 characters of a-z 0-9 . _ - and starts with a letter or digit. The error
// does not contain userID.
func ValidateUserID(userID string) error { return adminapi.ValidateUserID(userID) }

// CreateUsers creates the users and returns their states in the order of
// userIDs. A returned user's key is durable. The call is idempotent; after an
// internal retry a new user may be reported as UserExists. With an error it
// returns the results of the batches that succeeded.
func (c *Client) CreateUsers(ctx context.Context, userIDs ...string) ([]User, error) {
	getUserID := func(result User) string { return result.User }
	return callInBatches(userIDs, MaxBatchUsers, getUserID, func(batch []string) ([]User, error) {
		var response UsersResponse
		err := c.Call(ctx, Request{Method: http.MethodPost, Path: "users", Body: UsersRequest{Users: batch}}, &response)
		return response.Users, err
	})
}

// GetUserStates returns the states of userIDs in order, and changes nothing.
func (c *Client) GetUserStates(ctx context.Context, userIDs ...string) ([]UserStatus, error) {
	getUserID := func(result UserStatus) string { return result.User }
	return callInBatches(userIDs, MaxBatchUsers, getUserID, func(batch []string) ([]UserStatus, error) {
		var response UserStatesResponse
		err := c.Call(ctx, Request{Method: http.MethodPost, Path: "user-states", Body: UsersRequest{Users: batch}}, &response)
		return response.Users, err
	})
}

// callInBatches validates all userIDs, then passes them to call in batches of
// batchSize, and checks that each result belongs to the user at its index.
func callInBatches[Result any](
	userIDs []string, batchSize int, getUserID func(Result) string, call func([]string) ([]Result, error),
) ([]Result, error) {
	for index, userID := range userIDs {
		if err := ValidateUserID(userID); err != nil {
			return nil, fmt.Errorf("userIDs[%d]: %w", index, err)
		}
	}
	results := make([]Result, 0, len(userIDs))
	for batch := range slices.Chunk(userIDs, batchSize) {
		batchResults, err := call(batch)
		if err != nil {
			return results, err
		}
		if !slices.EqualFunc(batch, batchResults, func(userID string, result Result) bool { return userID == getUserID(result) }) {
			return results, fmt.Errorf("the %d results of the response do not match the %d requested users", len(batchResults), len(batch))
		}
		results = append(results, batchResults...)
	}
	return results, nil
}
