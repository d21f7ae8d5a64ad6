package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"syscall"

	"github.com/harbornote/shredstore/internal/sys/wait"
)

// probesPerAttemptTimeout sets the interval of watchGateway.
const probesPerAttemptTimeout = 3

// watchGateway calls cancelAttempt if gateway leaves a health check unanswered for Config.AttemptTimeout,
// so that a request with a long Request.Wait fails over too. It returns once ctx ends.
func (c *Client) watchGateway(ctx context.Context, gateway url.URL, cancelAttempt context.CancelCauseFunc) {
	gateway.Path = "/healthz"
	for wait.Sleep(ctx, c.config.AttemptTimeout/probesPerAttemptTimeout) == nil {
		// A stopping gateway refuses connections while it finishes its requests.
		if err := c.probeGateway(ctx, gateway); err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			cancelAttempt(fmt.Errorf("the gateway stopped answering: %w", err))
		}
	}
}

func (c *Client) probeGateway(ctx context.Context, target url.URL) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, target.String(), nil)
	if err != nil {
		return err
	}
	response, err := c.config.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
