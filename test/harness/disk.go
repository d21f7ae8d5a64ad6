package harness

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// namespaceVariable is set in a test process that has its own mount namespace.
const namespaceVariable = "SHREDSTORE_TEST_MOUNT_NAMESPACE"

// memoryDiskOptions size the filesystem of MountMemoryDisk while it is not full.
const memoryDiskOptions = "size=16g"

// MainWithMounts is like Main, but runs the tests in private user and mount
// namespaces if the kernel allows that, so that they can call MountMemoryDisk.
func MainWithMounts(m *testing.M) {
	child := exec.Command(os.Args[0], os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if os.Getenv(namespaceVariable) != "" || child.Start() != nil {
		Main(m)
	} else if child.Wait() != nil {
		os.Exit(1)
	}
}

// MountMemoryDisk gives a node that has never run a filesystem of its own, for
// FillDisk. It skips the test where the kernel forbids private mounts.
func (n *Node) MountMemoryDisk() { n.MountMemoryDiskAt(n.DataDirectory) }

// MountMemoryDiskAt is MountMemoryDisk for another directory of the node.
func (n *Node) MountMemoryDiskAt(directory string) {
	n.t.Helper()
	mountTmpfs(n.t, directory)
	n.t.Cleanup(func() {
		n.Kill()
		RequireNoError(n.t, unix.Unmount(directory, unix.MNT_DETACH))
	})
}

// FillDisk shrinks the filesystem of MountMemoryDisk until freeBytes remain.
// Writes beyond that fail with ENOSPC until restore is called.
func (n *Node) FillDisk(freeBytes int64) (restore func()) {
	return n.FillDiskAt(n.DataDirectory, freeBytes)
}

// FillDiskAt is FillDisk for the filesystem of MountMemoryDiskAt.
func (n *Node) FillDiskAt(directory string, freeBytes int64) (restore func()) {
	n.t.Helper()
	remount := func(options string) error { return unix.Mount("", directory, "", unix.MS_REMOUNT, options) }
	WaitUntil(n.t, "the disk of "+n.Name+" is full", func() error {
		var usage unix.Statfs_t
		RequireNoError(n.t, unix.Statfs(directory, &usage))
		return remount(fmt.Sprint("size=", max(int64(usage.Blocks-usage.Bfree), 1)*usage.Bsize+freeBytes))
	})
	return func() { RequireNoError(n.t, remount(memoryDiskOptions)) }
}

// FailWrites makes the running process's writes fail, also within preallocated
// files, at every offset beyond a margin past the size of its log. A write that
// crosses that offset is torn. The fault ends with the process, or with restore.
func (n *Node) FailWrites() (restore func()) {
	const logMarginBytes = 32 << 10
	n.t.Helper()
	log, err := os.Stat(n.LogFile)
	RequireNoError(n.t, err)
	var original unix.Rlimit
	RequireNoError(n.t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	limited := unix.Rlimit{Cur: uint64(log.Size()) + logMarginBytes, Max: original.Max}
	RequireNoError(n.t, unix.Prlimit(n.PID, unix.RLIMIT_FSIZE, &limited, nil))
	return func() {
		if n.IsRunning() {
			_ = unix.Prlimit(n.PID, unix.RLIMIT_FSIZE, &original, nil) // It fails only if the process has just ended.
		}
	}
}
