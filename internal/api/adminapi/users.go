package adminapi

import (
	"errors"
	"fmt"
)

const (
	// MaxUserIDBytes is the length limit of a user ID.
	MaxUserIDBytes = 63
	// MaxBatchUsers is the number of users that one creation or erasure request may name.
	MaxBatchUsers = 10_000
)

// UserState is the outcome of a request to create a user.
type UserState string

// The outcomes of CreateUsers.
const (
	UserCreated UserState = "created"
	UserExists  UserState = "exists"
	// UserErased means that the ID has a tombstone and can never be created.
	UserErased UserState = "erased"
	// UserUnknown appears only in the answer to POST user-states.
	UserUnknown UserState = "unknown"
)

// UsersRequest is the body of POST users and POST erasures.
type UsersRequest struct {
	Users []string `json:"users"`
}

// User is the outcome of creating one user.
type User struct {
	User  string    `json:"user"`
	State UserState `json:"state"`
}

// UsersResponse answers POST users, in request order.
type UsersResponse struct {
	Users []User `json:"users"`
}

// UserStatus is the current state of one ID.
type UserStatus struct {
	User  string    `json:"user"`
	State UserState `json:"state"`
	// Existed is false if the ID was never created, whether or not it is erased.
	Existed bool `json:"existed"`
}

// UserStatesResponse answers POST user-states, in request order.
type UserStatesResponse struct {
	Users []UserStatus `json:"users"`
}

// ValidateUserID returns an error that wraps ErrInvalid unless userID has 1 to
// 63 characters of a-z 0-9 . _ - and starts with a letter or digit. The error
// does not contain userID.
func ValidateUserID(userID string) error {
	for index, character := range userID {
		isAlphanumeric := 'a' <= character && character <= 'z' || '0' <= character && character <= '9'
		switch {
		case isAlphanumeric:
		case character != '.' && character != '_' && character != '-':
			return invalidUserIDError(fmt.Sprintf("contains %q; only a-z 0-9 . _ - are allowed", character))
		case index == 0:
			return invalidUserIDError(fmt.Sprintf("starts with %q; expected a letter or digit", character))
		}
	}
	if userID == "" || len(userID) > MaxUserIDBytes {
		return invalidUserIDError(fmt.Sprintf("has %d characters; expected 1 to %d", len(userID), MaxUserIDBytes))
	}
	return nil
}

// ErrInvalid means that the request was malformed. Nothing changed.
var ErrInvalid = errors.New("invalid request")

type invalidUserIDError string

func (e invalidUserIDError) Error() string { return "user ID " + string(e) }

func (e invalidUserIDError) Unwrap() error { return ErrInvalid }
