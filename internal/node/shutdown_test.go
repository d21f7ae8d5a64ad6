package node

import (
	"context"
	"strings"
	"testing"
	"time"
)

func TestBlockedShutdownEndsWithAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := runWithShutdownTimeout(ctx, time.Millisecond, func() error {
		cancel()
		<-t.Context().Done()
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "did not end") {
		t.Errorf("error = %v, expected a shutdown timeout", err)
	}
}
