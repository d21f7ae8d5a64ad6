package node

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// Environment is the machine on which a node runs. Each zero field selects the operating system.
// The simulation sets them, to run a whole cluster in one process.
type Environment struct {
	// Listen accepts TCP connections. The listener's address must be a *net.TCPAddr.
	Listen func(address string) (net.Listener, error)
	// Dial connects to other nodes.
	Dial transport.DialFunc
	// FS gets the writes and syncs of logs, databases, blobs and the seal store. It must keep
	// its files in the operating system's filesystem, from which the node also reads directly.
	FS    vfs.FS
	Clock *clock.Clock
	// Exit ends the process after a failure that a database cannot return. It must not return.
	Exit func(status int)
	// GetCPUTime returns the total of the node's process. Only RunProcess has a default, since nodes may share a process.
	GetCPUTime func() time.Duration
}

func (e Environment) withDefaults() Environment {
	if e.Listen == nil {
		e.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	e.FS = cmp.Or(e.FS, vfs.Default)
	return e
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// newDialer returns Dial or, by default, one that uses the listener's IP unless that is a wildcard.
// A node on a host with several interfaces then uses one of them in both directions.
func (e Environment) newDialer(listener net.Listener) transport.DialFunc {
	if e.Dial != nil {
		return e.Dial
	}
	if ip := listener.Addr().(*net.TCPAddr).IP; !ip.IsUnspecified() {
		return transport.NewTCPDialer(ip)
	}
	return transport.NewTCPDialer(nil)
}
