package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// ErrInvalidCiphertext means that a ciphertext is damaged, or belongs to another user or
// encryption context. It also matches ErrInvalid.
var ErrInvalidCiphertext = fmt.Errorf("invalid ciphertext: %w", ErrInvalid)

// kmsMessage is the request and the response of every KMS call.
type kmsMessage struct {
	KeyID             string            `json:"KeyId"`
	Plaintext         []byte            `json:",omitempty"`
	CiphertextBlob    []byte            `json:",omitempty"`
	EncryptionContext map[string]string `json:",omitempty"`
	NumberOfBytes     int               `json:",omitempty"`
}

// Encrypt encrypts 1 to 4,096 bytes under the key of userID, so that the user's receipt covers the result wherever it is
// stored. Decrypt needs an equal encryptionContext, which may be nil. Like Decrypt and GenerateDataKey, it needs
// the permission crypto, and fails with ErrNotFound for an unknown or erased user.
func (c *Client) Encrypt(ctx context.Context, userID string, plaintext []byte, encryptionContext map[string]string) (ciphertext []byte, _ error) {
	response, err := c.callKMS(ctx, "Encrypt", userID, kmsMessage{Plaintext: plaintext, EncryptionContext: encryptionContext})
	return response.CiphertextBlob, err
}

// Decrypt returns the plaintext of a result of Encrypt or GenerateDataKey.
func (c *Client) Decrypt(ctx context.Context, userID string, ciphertext []byte, encryptionContext map[string]string) (plaintext []byte, _ error) {
	response, err := c.callKMS(ctx, "Decrypt", userID, kmsMessage{CiphertextBlob: ciphertext, EncryptionContext: encryptionContext})
	return response.Plaintext, err
}

// GenerateDataKey returns a random key of 1 to 1,024 bytes, and its ciphertext. Store only the
// ciphertext: no receipt covers a key that the caller keeps, or anything that it opens.
func (c *Client) GenerateDataKey(ctx context.Context, userID string, keyBytes int, encryptionContext map[string]string) (key, ciphertext []byte, _ error) {
	response, err := c.callKMS(ctx, "GenerateDataKey", userID, kmsMessage{NumberOfBytes: keyBytes, EncryptionContext: encryptionContext})
	return response.Plaintext, response.CiphertextBlob, err
}

// callKMS retries like a read, because the call changes nothing.
func (c *Client) callKMS(ctx context.Context, action, userID string, message kmsMessage) (response kmsMessage, _ error) {
	message.KeyID = "alias/" + userID
	requestBody, err := json.Marshal(message)
	if err != nil {
		return response, fmt.Errorf("encode request body: %w", err)
	}
	request := Request{Method: http.MethodPost, isAtRoot: true, isForKMS: true, header: http.Header{"X-Amz-Target": {"TrentService." + action}}}
	responseBody, err := c.sendWithRetries(ctx, &request, requestBody)
	if err == nil {
		err = json.Unmarshal(responseBody, &response)
	}
	return response, err
}
