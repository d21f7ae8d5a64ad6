package seal

import (
	"bytes"
	"net"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEmulatorAnswersAfterAFailedSocketWrite(t *testing.T) {
	t.Chdir(t.TempDir()) // An absolute path may exceed the limit of a socket address.
	listener := testutil.RequireValue(net.Listen("unix", "tpm"))
	defer listener.Close()
	response := []byte{0x80, 1, 0, 0, 0, 10, 0, 0, 0, 0}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = connection.Read(make([]byte, 1))
			_, _ = connection.Write(response)
			connection.Close()
		}
	}()
	device := testutil.RequireValue(openTPMDevice("tpm"))
	defer device.Close()
	if _, err := device.tpm.Send(make([]byte, 64<<20)); err == nil {
		t.Fatal("Send of a command that exceeds the socket buffer succeeded, expected a write error")
	}
	if actual, err := device.tpm.Send([]byte{0}); err != nil || !bytes.Equal(actual, response) {
		t.Fatalf("next Send = %x, %v, expected %x", actual, err, response)
	}
}
