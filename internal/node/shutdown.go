package node

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/heap"
)

// A key node has left its groups at once. The other roles hand over partitions or finish
// requests, and end before the systemd unit would kill them.
const (
	keyShutdownTimeout     = 15 * time.Second
	defaultShutdownTimeout = 75 * time.Second
)

// RunProcess is Run for a node that has the process to itself, and whose caller exits afterwards. It fails without waiting for Run
// if the shutdown does not end, as when a system call blocks on a hung mount. A key node
// starts its shutdown only once a restart would find its seal keys.
func RunProcess(ctx context.Context, config Config) error {
	config.Environment.GetCPUTime = getProcessCPUTime
	if err := configureProcess(config); err != nil {
		return err
	}
	timeout := defaultShutdownTimeout + config.Gateway.DrainDelay
	if config.Token.Role == wire.RoleKey {
		timeout, config.Key.stopGuard = keyShutdownTimeout, &stopGuard{logger: config.Logger}
		var cancel context.CancelFunc
		ctx, cancel = config.Key.stopGuard.deferCancellation(ctx)
		defer cancel()
	}
	return runWithShutdownTimeout(ctx, timeout, func() error { return Run(ctx, config) })
}

func configureProcess(config Config) error {
	if config.Token.Role != wire.RoleStorage {
		if err := config.Wiping.checkProcess(keymem.IsWipingActive(), keymem.IsSwappable()); err != nil {
			return err
		}
	}
	if err := disableCoreDumps(); err != nil {
		return err
	}
	if config.CPUCount > 0 {
		runtime.GOMAXPROCS(config.CPUCount)
	}
	heap.StartPacing(config.Token.Role == wire.RoleGateway)
	return nil
}

func runWithShutdownTimeout(ctx context.Context, timeout time.Duration, run func() error) error {
	results := make(chan error, 2)
	go func() { results <- run() }()
	defer context.AfterFunc(ctx, func() {
		time.Sleep(timeout)
		results <- fmt.Errorf("the shutdown did not end within %s; a disk or a mount may hang", timeout)
	})()
	return <-results
}
