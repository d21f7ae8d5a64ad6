package repository

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// The buffers between a node and the server can hold whole files, so an upload that the server is still reading looks like
// a stalled one. If many are slow together, they share a slow server, and repeating them would only add to its load.
const (
	// An upload is slow once it has taken slowUploadDelay.
	slowUploadDelay = minStallTimeout / 2
	// The stall timeout of an upload grows by the time that all slow ones need at minUploadBytesPerSecond, up to maxUploadAllowance.
	minUploadBytesPerSecond = 256 << 10
	maxUploadAllowance      = 5 * time.Minute
)

// slowUploadBytes is the size of the slow uploads of the process.
var slowUploadBytes atomic.Int64

// trackUpload counts an upload in slowUploadBytes from slowUploadDelay until finish is called.
func trackUpload(sizeBytes int) (finish func()) {
	timer := time.AfterFunc(slowUploadDelay, func() { slowUploadBytes.Add(int64(sizeBytes)) })
	return func() {
		if !timer.Stop() {
			slowUploadBytes.Add(-int64(sizeBytes))
		}
	}
}

func getUploadAllowance() time.Duration {
	return min(time.Duration(slowUploadBytes.Load()/minUploadBytesPerSecond)*time.Second, maxUploadAllowance)
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// resetOnClose makes the connections of dial discard their unsent bytes when they are closed. The
// kernel would otherwise keep sending an abandoned upload beside its repetition.
func resetOnClose(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if socket, isTCP := connection.(*net.TCPConn); isTCP && err == nil {
			_ = socket.SetLinger(0) // The connection also works without the option.
		}
		return connection, err
	}
}
