//go:build !race

package rawsocket

import (
	"net"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The race detector turns off the direct system call that reads the timestamp.
func TestReadReportsWhenItsInputArrived(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	var socket Socket
	socket.Initialize(testutil.RequireValue(listener.Accept()))
	defer socket.Close()
	socket.EnableArrivalTimes()
	// The kernel starts to take timestamps a little after the first socket has asked for them.
	testutil.WaitUntil(t, time.Minute, "an arrival time between the write and the read", func() bool {
		sentAt := time.Now()
		testutil.RequireValue(client.Write([]byte("a")))
		time.Sleep(10 * time.Millisecond)
		readAt := time.Now()
		testutil.RequireValue(socket.Read(make([]byte, 16)))
		return !socket.GetArrivalTime().Before(sentAt) && socket.GetArrivalTime().Before(readAt)
	})

	testutil.RequireValue(client.Write([]byte("b")))
	testutil.RequireValue(socket.Read(make([]byte, maxDirectBytes+1)))
	if arrivedAt := socket.GetArrivalTime(); !arrivedAt.IsZero() {
		t.Errorf("arrival time after a large read = %s, expected none", arrivedAt)
	}
}
