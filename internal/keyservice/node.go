package keyservice

import (
	"context"
	"errors"
)

// Run serves the key role until ctx ends.
func Run(ctx context.Context, config Config) error { return errors.ErrUnsupported }
