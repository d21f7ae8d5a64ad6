package model

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/stages"
)

// ErrInvalidCiphertext refuses a message that does not decrypt.
var ErrInvalidCiphertext = NewError(http.StatusBadRequest, "InvalidCiphertextException",
	"The ciphertext is damaged, or was encrypted for another user or with another encryption context.")

// MessageBackend encrypts and decrypts the messages of KMS calls under a user's key. It stores nothing.
type MessageBackend interface {
	// EncryptMessage returns the ciphertext of input.Content.
	EncryptMessage(ctx context.Context, input MessageInput) ([]byte, error)
	// DecryptMessage decrypts input.Content in place, or returns ErrInvalidCiphertext. The caller must
	// zero input.Content, also after an error.
	DecryptMessage(ctx context.Context, input MessageInput) ([]byte, error)
}

// MessageInput is the argument of a MessageBackend.
type MessageInput struct {
	Bucket            string
	Content           []byte
	EncryptionContext map[string]string
	// Stages is as in ObjectRef.
	Stages *stages.Record
}
