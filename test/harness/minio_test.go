package harness

import (
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestMinIOThatCannotBindItsPortIsReported(t *testing.T) {
	executable, err := exec.LookPath("minio")
	if err != nil {
		testutil.SkipOutsideCI(t, "minio is not on PATH; `make test` installs it")
	}
	// The local port of a connection is taken, but accepts no other connection.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireNoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	connection, err := dialer.Dial("tcp", listener.Addr().String())
	RequireNoError(t, err)
	defer connection.Close()
	err = startMinIOAt(t, executable, connection.LocalAddr().String(), "access-key", "secret-key", "bucket")
	if err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("error = %v, expected one about a port in use", err)
	}
}
