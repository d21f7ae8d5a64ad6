// Package cluster tests the main job, and starting and stopping nodes, on real
// processes.
package cluster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

const (
	noteBytes  = 1024
	photoBytes = 2<<20 + 12345
)

func TestMain(m *testing.M) { harness.Main(m) }

// generateBody returns incompressible bytes that depend only on the arguments.
func generateBody(userID, name string, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(userID + "/" + name))).Read(body)
	return body
}

type object struct {
	userID, name string
	size         int
}

func (o object) put(t *testing.T, s3 harness.S3Client) error {
	return s3.Put(t.Context(), o.userID, o.name, generateBody(o.userID, o.name, o.size))
}

func (o object) check(t *testing.T, s3 harness.S3Client) error {
	body, err := s3.Get(t.Context(), o.userID, o.name)
	if err != nil {
		return fmt.Errorf("get %+v: %w", o, err)
	}
	if !bytes.Equal(body, generateBody(o.userID, o.name, o.size)) {
		return fmt.Errorf("get %+v: received %d other bytes", o, len(body))
	}
	return nil
}

func listSampleObjects(userID string) []object {
	return []object{{userID, "notes/1.txt", noteBytes}, {userID, "photos/1.jpg", photoBytes}}
}

func assertErased(t *testing.T, s3 harness.S3Client, userID string) {
	t.Helper()
	for _, sample := range listSampleObjects(userID) {
		for _, err := range []error{sample.check(t, s3), sample.put(t, s3)} {
			if harness.GetErrorCode(err) != "UserErased" {
				t.Errorf("%+v: error = %v, expected UserErased", sample, err)
			}
		}
	}
}
