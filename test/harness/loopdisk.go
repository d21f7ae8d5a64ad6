package harness

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// LoopDisk is a filesystem in a sparse file, mounted on a directory.
type LoopDisk struct {
	t           testing.TB
	directory   string
	isUnmounted bool
}

// LoopOptions describe a LoopDisk.
type LoopOptions struct {
	SectorBytes int
	ImageBytes  int64
	// FormatCommand is run with the device as its last argument.
	FormatCommand []string
	MountOptions  string
}

// MountLoopDisk gives a node that has never run a block device of its own. It
// skips the test where the process may not mount one.
func (n *Node) MountLoopDisk() *LoopDisk { return n.MountLoopDiskWithSectors(4096) }

// MountLoopDiskWithSectors is MountLoopDisk for a device with sectors of sectorBytes.
func (n *Node) MountLoopDiskWithSectors(sectorBytes int) *LoopDisk {
	n.t.Helper()
	return n.MountLoopDiskAt(n.DataDirectory, sectorBytes, 16<<30)
}

// MountLoopDiskAt is MountLoopDiskWithSectors for any directory and size.
func (n *Node) MountLoopDiskAt(directory string, sectorBytes int, imageBytes int64) *LoopDisk {
	n.t.Helper()
	return MountLoopFilesystem(n.t, directory, LoopOptions{
		SectorBytes: sectorBytes, ImageBytes: imageBytes, MountOptions: "errors=remount-ro,noinit_itable",
		FormatCommand: []string{"mkfs.ext4", "-q", "-F", "-b", strconv.Itoa(sectorBytes)},
	})
}

// MountLoopFilesystem mounts a new filesystem until the test ends. It skips the test where that is not possible.
func MountLoopFilesystem(t testing.TB, directory string, options LoopOptions) *LoopDisk {
	t.Helper()
	runOrSkip := func(name string, arguments ...string) string {
		output, err := exec.Command(name, arguments...).CombinedOutput()
		if err != nil {
			testutil.SkipOutsideCI(t, "%s %v: %v: %s", name, arguments, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	image := filepath.Join(t.TempDir(), "disk.img")
	RequireNoError(t, os.WriteFile(image, nil, 0o600))
	RequireNoError(t, os.Truncate(image, options.ImageBytes))
	RequireNoError(t, os.MkdirAll(directory, 0o700))
	device := runOrSkip("losetup", "--find", "--show", "--sector-size", strconv.Itoa(options.SectorBytes), image)
	// The kernel postpones the detachment of a mounted device until it is unmounted.
	defer func() { RequireNoError(t, exec.Command("losetup", "--detach", device).Run()) }()
	runOrSkip(options.FormatCommand[0], append(options.FormatCommand[1:], device)...)
	runOrSkip("mount", "-o", cmp.Or(options.MountOptions, "defaults"), device, directory)
	disk := &LoopDisk{t: t, directory: directory}
	t.Cleanup(func() {
		if !disk.isUnmounted {
			disk.Unmount()
		}
	})
	return disk
}

// run refuses to act on the filesystem that holds the mount point.
func (d *LoopDisk) run(name string, arguments ...string) {
	d.t.Helper()
	if d.isUnmounted || exec.Command("mountpoint", "-q", d.directory).Run() != nil {
		d.t.Fatalf("%s is not mounted", d.directory)
	}
	if output, err := exec.Command(name, append(arguments, d.directory)...).CombinedOutput(); err != nil {
		d.t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
}

// Freeze makes every write to the disk hang until thaw is called or the test ends. It may be unmounted in between.
func (d *LoopDisk) Freeze() (thaw func()) {
	const thawRequest = 0xc0045878 // FITHAW
	root, err := os.Open(d.directory)
	RequireNoError(d.t, err)
	d.run("fsfreeze", "--freeze")
	thaw = sync.OnceFunc(func() {
		RequireNoError(d.t, errors.Join(unix.IoctlSetInt(int(root.Fd()), thawRequest, 0), root.Close()))
	})
	d.t.Cleanup(thaw)
	return thaw
}

// Abort makes the filesystem read-only, as ext4 does after an error.
func (d *LoopDisk) Abort() { d.run("mount", "-o", "remount,abort") }

// Unmount detaches the disk, even if the node has files open on it.
func (d *LoopDisk) Unmount() {
	d.run("umount", "--lazy")
	d.isUnmounted = true
}
