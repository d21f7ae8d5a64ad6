// Package tpmdevice tests the TPM seal store through the kernel's driver. It boots Linux in QEMU, without a network
// and with swtpm as the chip, and runs its own binary as the guest's first process.
package tpmdevice

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	devicePath = "/dev/tpmrm0"
	// guestVariable is set on the kernel's command line.
	guestVariable = "SHREDSTORE_TPM_GUEST"
	successLine   = "guest result: <nil>"
	// A read races the driver's worker, so one open can succeed by chance.
	readOnlyOpenCount = 40
	guestTimeout      = 15 * time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(guestVariable) == "" || os.Getpid() != 1 {
		harness.Main(m)
		return
	}
	fmt.Println("guest result:", checkStoreInGuest())
	_ = unix.Reboot(unix.LINUX_REBOOT_CMD_POWER_OFF)
}

func checkStoreInGuest() error {
	if err := errors.Join(os.MkdirAll("/dev", 0o755), unix.Mount("devices", "/dev", "devtmpfs", 0, "")); err != nil {
		return err
	}
	store, err := seal.OpenTPM(devicePath)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := store.Initialize(wire.ClusterID{1}, 1); err != nil {
		return err
	}
	key, err := store.GenerateKey(seal.Checkpoint{})
	if err != nil {
		return err
	}
	for index := range readOnlyOpenCount {
		if err := checkKeyCount(1); err != nil {
			return fmt.Errorf("read-only open %d: %w", index, err)
		}
	}
	return errors.Join(store.DestroyKey(key.ID), checkKeyCount(0))
}

func checkKeyCount(expected int) error {
	store, err := seal.OpenTPMReadOnly(devicePath)
	if err != nil {
		return err
	}
	defer store.Close()
	if actual := len(store.ListKeys()); actual != expected {
		return fmt.Errorf("the store has %d keys, expected %d", actual, expected)
	}
	return nil
}

func TestStoreWorksOnTheKernelsDevice(t *testing.T) {
	kernelPath, err := exec.LookPath("guest-vmlinuz")
	if err != nil || runtime.GOARCH != "amd64" {
		testutil.SkipOutsideCI(t, "it needs amd64, QEMU and guest-vmlinuz on PATH; `make test` installs them")
	}
	t.Parallel()
	harness.ReserveMachine(t)
	ctx, cancel := context.WithTimeout(t.Context(), guestTimeout)
	defer cancel()
	directory := t.TempDir()
	newCommand := func(commandLine string, arguments ...string) *exec.Cmd {
		fields := strings.Fields(commandLine)
		command := exec.CommandContext(ctx, fields[0], append(fields[1:], arguments...)...)
		command.Dir, command.Stderr = directory, t.Output()
		return command
	}
	testutil.RequireNoError(t, os.Symlink(testutil.RequireValue(os.Executable()), filepath.Join(directory, "init")))
	archiver := newCommand("cpio --quiet --create --dereference --format newc --file initramfs")
	archiver.Stdin = strings.NewReader("init\n")
	testutil.RequireNoError(t, archiver.Run())

	chip := newCommand("swtpm socket --tpm2 --tpmstate dir=. --ctrl type=unixio,path=control")
	testutil.RequireNoError(t, chip.Start())
	t.Cleanup(func() { _ = chip.Wait() })
	harness.WaitUntil(t, "swtpm listens", func() error {
		_, err := os.Stat(filepath.Join(directory, "control"))
		return err
	})
	console, err := newCommand("qemu-system-x86_64 -accel tcg,thread=multi -machine q35 -cpu qemu64 -smp 2 -m 1024 -nic none -display none "+
		"-monitor none -no-reboot -serial stdio -initrd initramfs -chardev socket,id=control,path=control "+
		"-tpmdev emulator,id=chip,chardev=control -device tpm-tis,tpmdev=chip",
		"-kernel", kernelPath, "-append", "console=ttyS0 quiet panic=-1 no_timer_check "+guestVariable+"=1").Output()
	if err != nil || !strings.Contains(string(console), successLine) {
		t.Errorf("the guest ended with error %v and this output, expected %q:\n%s", err, successLine, console)
	}
}
