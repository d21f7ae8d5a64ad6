package system

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// compareMessage encrypts one message for each user, and requires that it decrypts exactly while the user is served.
func (r *run) compareMessage(gateway harness.S3Client, u *user) (err error) {
	if r.areRecordsLost || *sourceDirectory != "../.." {
		return nil
	}
	api, plaintext := r.newGoClient(gateway), []byte(u.id)
	if stored, exists := r.messages.Load(u.id); exists {
		ciphertext, _ := stored.([]byte)
		plaintext, err = api.Decrypt(r.t.Context(), u.id, ciphertext, nil)
	} else if ciphertext, encryptErr := api.Encrypt(r.t.Context(), u.id, plaintext, nil); encryptErr == nil {
		r.messages.Store(u.id, ciphertext)
	} else {
		err = encryptErr
	}
	refusal, _ := errors.AsType[*client.Error](err)
	expectedCode := map[string]string{
		"UserErased": "NotFoundException", "NoSuchBucket": "NotFoundException", "UserSuspended": "KMSInvalidStateException",
	}[u.getErrorCode()]
	if cmp.Or(refusal, new(client.Error)).Code != expectedCode || expectedCode == "" && (err != nil || string(plaintext) != u.id) {
		return errors.Join(fmt.Errorf("the KMS call returned %q, expected the error code %q", plaintext, expectedCode), err)
	}
	return nil
}
