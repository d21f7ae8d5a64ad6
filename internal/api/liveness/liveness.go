// Package liveness detects a gateway that stops answering during a long request.
package liveness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/sys/wait"
)

// probesPerTimeout sets the interval of WatchGateway.
const probesPerTimeout = 3

// WatchGateway calls cancelAttempt if gateway leaves a health check unanswered for timeout,
// so that a long request fails over too. It returns once ctx ends.
func WatchGateway(ctx context.Context, client *http.Client, gateway url.URL, timeout time.Duration, cancelAttempt context.CancelCauseFunc) {
	gateway.Path = "/healthz"
	for wait.Sleep(ctx, timeout/probesPerTimeout) == nil {
		// A stopping gateway refuses connections while it finishes its requests.
		if err := probeGateway(ctx, client, gateway, timeout); err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			cancelAttempt(fmt.Errorf("the gateway stopped answering: %w", err))
		}
	}
}

func probeGateway(ctx context.Context, client *http.Client, target url.URL, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, target.String(), nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
