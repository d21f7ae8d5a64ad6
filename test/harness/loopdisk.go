package harness

import (
	"os"
	"os/exec"
	"path/filepath"
)

// LoopDisk is an ext4 filesystem in a sparse file, mounted on a node's data directory.
type LoopDisk struct{ node *Node }

// MountLoopDisk gives a node that has never run a block device of its own. It
// skips the test where the process may not mount one.
func (n *Node) MountLoopDisk() *LoopDisk {
	const imageBytes = 16 << 30
	n.t.Helper()
	image := filepath.Join(n.t.TempDir(), "disk.img")
	RequireNoError(n.t, os.WriteFile(image, nil, 0o600))
	RequireNoError(n.t, os.Truncate(image, imageBytes))
	RequireNoError(n.t, os.MkdirAll(n.DataDirectory, 0o700))
	for _, command := range [][]string{{"mkfs.ext4", "-q", image}, {"mount", "-o", "loop,errors=remount-ro,noinit_itable", image, n.DataDirectory}} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			n.t.Skipf("%v: %v: %s", command, err, output)
		}
	}
	disk := &LoopDisk{node: n}
	n.t.Cleanup(func() {
		if disk.isMounted() {
			_ = exec.Command("fsfreeze", "--unfreeze", n.DataDirectory).Run() // It fails unless the disk is frozen.
			n.Kill()
			disk.Unmount()
		}
	})
	return disk
}

func (d *LoopDisk) isMounted() bool {
	return exec.Command("mountpoint", "-q", d.node.DataDirectory).Run() == nil
}

// run refuses to act on the filesystem that holds the mount point.
func (d *LoopDisk) run(name string, arguments ...string) {
	d.node.t.Helper()
	if !d.isMounted() {
		d.node.t.Fatalf("%s is not mounted", d.node.DataDirectory)
	}
	if output, err := exec.Command(name, append(arguments, d.node.DataDirectory)...).CombinedOutput(); err != nil {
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
