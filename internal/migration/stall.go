package migration

import (
	"context"
	"fmt"
	"io"
	"time"
)

// stallTimer cancels a request whose server sends nothing for timeout.
type stallTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

// startStallTimer returns the context of the request, which ends with ctx. handleStall precedes its cancellation.
func startStallTimer(ctx context.Context, timeout time.Duration, handleStall func()) (context.Context, *stallTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &stallTimer{timeout: timeout, timer: time.AfterFunc(timeout, func() {
		handleStall()
		cancel(fmt.Errorf("the source has sent nothing for %s", timeout))
	})}
}

// timedBody runs the timer only during a read, because a slow reader is no stall of the server.
type timedBody struct {
	io.ReadCloser
	stall *stallTimer
}

func (b timedBody) Read(buffer []byte) (int, error) {
	b.stall.timer.Reset(b.stall.timeout)
	defer b.stall.timer.Stop()
	return b.ReadCloser.Read(buffer)
}
