package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// LoopDisk is an ext4 filesystem in a sparse file, mounted on a directory of a node.
type LoopDisk struct {
	node      *Node
	directory string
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
	runOrSkip := func(name string, arguments ...string) string {
		output, err := exec.Command(name, arguments...).CombinedOutput()
		if err != nil {
			n.t.Skipf("%s %v: %v: %s", name, arguments, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	image, sectorSize := filepath.Join(n.t.TempDir(), "disk.img"), strconv.Itoa(sectorBytes)
	RequireNoError(n.t, os.WriteFile(image, nil, 0o600))
	RequireNoError(n.t, os.Truncate(image, imageBytes))
	RequireNoError(n.t, os.MkdirAll(directory, 0o700))
	device := runOrSkip("losetup", "--find", "--show", "--sector-size", sectorSize, image)
	// The kernel postpones the detachment of a mounted device until it is unmounted.
	defer func() { RequireNoError(n.t, exec.Command("losetup", "--detach", device).Run()) }()
	runOrSkip("mkfs.ext4", "-q", "-F", "-b", sectorSize, device)
	runOrSkip("mount", "-o", "errors=remount-ro,noinit_itable", device, directory)
	disk := &LoopDisk{node: n, directory: directory}
	n.t.Cleanup(func() {
		if disk.isMounted() {
			_ = exec.Command("fsfreeze", "--unfreeze", directory).Run() // It fails unless the disk is frozen.
			n.Kill()
			disk.Unmount()
		}
	})
	return disk
}

func (d *LoopDisk) isMounted() bool {
	return exec.Command("mountpoint", "-q", d.directory).Run() == nil
}

// run refuses to act on the filesystem that holds the mount point.
func (d *LoopDisk) run(name string, arguments ...string) {
	d.node.t.Helper()
	if !d.isMounted() {
		d.node.t.Fatalf("%s is not mounted", d.directory)
	}
	if output, err := exec.Command(name, append(arguments, d.directory)...).CombinedOutput(); err != nil {
		d.node.t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
}

// Freeze makes every write to the disk hang until thaw is called.
func (d *LoopDisk) Freeze() (thaw func()) {
	d.run("fsfreeze", "--freeze")
	return func() { d.run("fsfreeze", "--unfreeze") }
}

// Abort makes the filesystem read-only, as ext4 does after an error.
func (d *LoopDisk) Abort() { d.run("mount", "-o", "remount,abort") }

// Unmount detaches the disk, even if the node has files open on it.
func (d *LoopDisk) Unmount() { d.run("umount", "--lazy") }
