package sites

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

const (
	noteBytes  = 1024
	photoBytes = 2 << 20
)

func createUsers(cluster *harness.Cluster, userCount int) (userIDs []string) {
	for index := range userCount {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	cluster.CreateUsers(userIDs...)
	return userIDs
}

func generateBody(byteCount int) []byte {
	body := make([]byte, byteCount)
	rand.Read(body)
	return body
}

func checkObject(ctx context.Context, client harness.S3Client, userID, name string, expected []byte) error {
	actual, err := client.Get(ctx, userID, name)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%s/%s has %d bytes that differ from the %d last written", userID, name, len(actual), len(expected))
	}
	return err
}

func writeAndCheck(ctx context.Context, client harness.S3Client, userID, name string, byteCount int) error {
	body := generateBody(byteCount)
	if err := client.Put(ctx, userID, name, body); err != nil {
		return err
	}
	return checkObject(ctx, client, userID, name, body)
}

// runWithLoad calls action while each client writes and reads notes of userIDs. Every
// request must succeed, and each user is written at least once after action returns.
func runWithLoad(t *testing.T, clients []harness.S3Client, userIDs []string, action func()) {
	var isFinished atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isFinished.Store(true)
	for index, client := range clients {
		writers.Go(func() {
			for isLastPass := false; !isLastPass; {
				isLastPass = isFinished.Load()
				for _, userID := range userIDs {
					if err := writeAndCheck(t.Context(), client, userID, fmt.Sprint("load-", index), noteBytes); err != nil {
						t.Errorf("client %d: %v", index, err)
						return
					}
				}
			}
		})
	}
	action()
}
