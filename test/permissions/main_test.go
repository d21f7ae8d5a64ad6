// Package permissions tests the policies in deploy/s3 against MinIO.
package permissions

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/test/harness"
)

const namespaceVariable = "SHREDSTORE_TEST_HAS_ONLY_LOOPBACK"

// TestMain runs the tests in a network namespace with only the loopback device, which confines MinIO's client.
func TestMain(m *testing.M) {
	if os.Getenv(namespaceVariable) != "" {
		if err := enableLoopback(); err != nil {
			panic(err)
		}
		harness.Main(m)
		return
	}
	child := exec.Command(os.Args[0], os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if err := child.Start(); err != nil {
		fmt.Println("SKIP: the kernel forbids a private network namespace:", err)
	} else if child.Wait() != nil {
		os.Exit(1)
	}
}

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq("lo")
	if err == nil {
		request.SetUint16(unix.IFF_UP)
		err = unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
	}
	return errors.Join(err, unix.Close(socket))
}
