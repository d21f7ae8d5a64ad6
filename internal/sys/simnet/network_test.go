package simnet

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

var clientIP, serverIP = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")

type fixture struct {
	network          *Network
	client, server   *Process
	dialed, accepted net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, fixture)) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		f := fixture{network: New()}
		f.client, f.server = f.network.StartProcess(clientIP), f.network.StartProcess(serverIP)
		listener := testutil.RequireValue(f.server.Listen("10.0.0.2:80"))
		f.dialed = testutil.RequireValue(f.client.Dial(t.Context(), "10.0.0.2:80"))
		f.accepted = testutil.RequireValue(listener.Accept())
		test(t, f)
	})
}

// requireRead reads one byte, which must take expectedDuration to within a millisecond.
func requireRead(t *testing.T, connection net.Conn, expectedDuration time.Duration, expectedErr error) {
	t.Helper()
	startedAt := time.Now()
	_, err := connection.Read(make([]byte, 1))
	if duration := time.Since(startedAt); !errors.Is(err, expectedErr) || (duration-expectedDuration).Abs() > time.Millisecond {
		t.Fatalf("read = %v after %s, expected %v after %s", err, duration, expectedErr, expectedDuration)
	}
}

func TestDelayedDataPrecedesTheEndOfTheStream(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.SetLink(clientIP, serverIP, Link{Delay: time.Minute})
		testutil.RequireValue(f.dialed.Write([]byte{1}))
		f.network.Heal()
		f.client.Kill(false)
		requireRead(t, f.accepted, time.Minute, nil)
		requireRead(t, f.accepted, 0, io.EOF)
	})
}

func TestCutLinkHoldsOneDirectionUntilItHealsOrTimesOut(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.SetLink(clientIP, serverIP, Link{IsCut: true})
		testutil.RequireValue(f.dialed.Write([]byte{1}))
		testutil.RequireValue(f.accepted.Write([]byte{1}))
		requireRead(t, f.dialed, 0, nil)
		time.AfterFunc(time.Second, f.network.Heal)
		requireRead(t, f.accepted, time.Second, nil)

		f.network.SetLink(clientIP, serverIP, Link{IsCut: true})
		testutil.RequireValue(f.dialed.Write([]byte{1}))
		requireRead(t, f.dialed, userTimeout, syscall.ETIMEDOUT)
		requireRead(t, f.accepted, userTimeout, syscall.ECONNRESET)
	})
}

func TestPowerLossIsSilentUntilTheMachineReboots(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.server.Kill(true)
		if _, err := f.client.Dial(t.Context(), "10.0.0.2:80"); err == nil || errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("dial = %v, expected a timeout", err)
		}
		f.network.StartProcess(serverIP)
		testutil.RequireValue(f.dialed.Write([]byte{1}))
		requireRead(t, f.dialed, 0, syscall.ECONNRESET)
		_, err := f.client.Dial(t.Context(), "10.0.0.2:80")
		testutil.RequireError(t, err, syscall.ECONNREFUSED)
	})
}
