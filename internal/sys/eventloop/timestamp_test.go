//go:build !race

package eventloop_test

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The race detector turns off the direct system call that reads the timestamp.
func TestReadReportsWhenItsInputArrived(t *testing.T) {
	client, served := startServer(t).addConn()
	// The kernel starts to take timestamps a little after the first socket has asked for them.
	testutil.WaitUntil(t, time.Minute, "a timestamp between the write and the read", func() bool {
		sentAt := time.Now()
		testutil.RequireValue(client.Write([]byte("a")))
		time.Sleep(10 * time.Millisecond)
		readAt := time.Now()
		_, receivedAt, err := served.ReadIfReady(make([]byte, 16))
		return err == nil && !receivedAt.Before(sentAt) && receivedAt.Before(readAt)
	})
}
