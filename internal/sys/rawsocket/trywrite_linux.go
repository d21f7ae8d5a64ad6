package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CanTryWrite reports whether s is a TCP connection. TryWrite requires that.
func (s *Socket) CanTryWrite() bool { return s.raw != nil }

// TryWrite writes as much of buffer as the kernel accepts without waiting, and returns that length.
// It reports no error, because a Write of the rest fails with the connection's error.
func (s *Socket) TryWrite(buffer []byte) (written int) {
	_ = s.raw.Write(func(descriptor uintptr) (isDone bool) {
		if isRaceDetectorEnabled {
			written, _ = syscall.Write(int(descriptor), buffer)
			return true
		}
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			written = int(count)
		}
		return true
	})
	return max(written, 0)
}
