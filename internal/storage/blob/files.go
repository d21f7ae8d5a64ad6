package blob

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
)

// The files of a replica are named by its volume and one of these suffixes.
const (
	chunksSuffix    = ".chunks"
	deletionsSuffix = ".deletions"
	indexSuffix     = ".index"
	// temporaryIndexSuffix is left by a crash in durable.ReplaceFile.
	temporaryIndexSuffix = indexSuffix + ".tmp"
)

// parseFileName returns zero unless name belongs to a replica.
func parseFileName(name string) blobapi.VolumeID {
	stem, _, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(stem, 10, 64)
	if suffix := name[len(stem):]; err != nil || (suffix != chunksSuffix && suffix != deletionsSuffix && suffix != indexSuffix) {
		return 0
	}
	return blobapi.VolumeID(id)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isMediumError reports whether err says that stored bytes are lost, unlike a lack of descriptors or memory.
func isMediumError(err error) bool {
	for _, class := range []error{fs.ErrNotExist, syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.ENODATA} {
		if errors.Is(err, class) {
			return true
		}
	}
	return false
}

// readAvailable returns the part of buffer that the file has at offset.
func readAvailable(file vfs.File, buffer []byte, offset int64) ([]byte, error) {
	length, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:length], err
}

// lockFile takes a lock that conflicts with that of vfs.FS.Lock. That method holds a mutex of the
// process during its I/O, so a disk that hangs would keep every other disk from opening.
func lockFile(filesystem vfs.FS, path string) (io.Closer, error) {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func getFileSize(file vfs.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// readAroundErrors is like readAvailable, but leaves zeros in place of the sectors that cannot be read, and
// returns their ranges. The caller must not take those zeros for the file's content.
func readAroundErrors(file vfs.File, buffer []byte, offset int64) (content []byte, unreadable []protocol.Range, err error) {
	const sectorBytes = 4096
	content, err = readAvailable(file, buffer, offset)
	if !isMediumError(err) {
		return content, nil, err
	}
	clear(buffer)
	end := offset + int64(len(buffer))
	for sector := (protocol.Range{Start: offset}); sector.Start < end; sector.Start = sector.End {
		sector.End = min(alignUp(sector.Start+1, sectorBytes), end)
		_, err := readAvailable(file, buffer[sector.Start-offset:sector.End-offset], sector.Start)
		switch last := len(unreadable) - 1; {
		case err == nil:
		case !isMediumError(err):
			return nil, nil, err
		case last >= 0 && unreadable[last].End == sector.Start:
			unreadable[last].End = sector.End
		default:
			unreadable = append(unreadable, sector)
		}
	}
	return buffer, unreadable, nil
}

// evictFromCache makes the next read of location come from the device.
func evictFromCache(file vfs.File, location protocol.Range) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		// The kernel evicts only the folios that lie wholly within the range, and those take up to 2 MiB.
		const maxFolioBytes = 2 << 20
		start := location.Start / maxFolioBytes * maxFolioBytes
		_ = unix.Fadvise(int(descriptor), start, alignUp(location.End, maxFolioBytes)-start, unix.FADV_DONTNEED)
	}
}

// skipHole returns the offset of the next allocated byte, or sizeBytes if there is none.
func skipHole(file vfs.File, offset, sizeBytes int64) int64 {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if next, err := unix.Seek(int(descriptor), offset, unix.SEEK_DATA); err == nil {
			return next
		} else if errors.Is(err, unix.ENXIO) {
			return sizeBytes
		}
	}
	return offset
}

// punchHole frees location, which then reads as zeros. A file in memory is only zeroed.
func punchHole(file vfs.File, location protocol.Range) error {
	if file.Fd() == vfs.InvalidFd {
		_, err := file.WriteAt(make([]byte, location.GetSize()), location.Start)
		return err
	}
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, location.Start, location.GetSize()); err != nil {
		return fmt.Errorf("punch a hole of %d bytes at offset %d: %w", location.GetSize(), location.Start, err)
	}
	return nil
}

// deviceInfo describes the filesystem under a directory.
type deviceInfo struct {
	// number is zero for a filesystem in memory.
	number uint64
	// alignmentBytes is a multiple of the sector size, so that a write never rewrites a
	// sector of a synced record, and of the block size, so that a deletion frees whole blocks.
	alignmentBytes int64
	// freesWholeExtents means that the blocks of one write stay allocated until all of them are holes, as on Btrfs.
	freesWholeExtents bool
}

func describeDevice(filesystem vfs.FS, directory string) (deviceInfo, error) {
	device := deviceInfo{alignmentBytes: 4096}
	file, err := filesystem.OpenDir(directory)
	if err != nil {
		return device, err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return device, nil
	}
	var status unix.Stat_t
	var usage unix.Statfs_t
	err = errors.Join(unix.Fstat(int(file.Fd()), &status), unix.Fstatfs(int(file.Fd()), &usage))
	// A larger value is the preferred transfer size of a filesystem that allocates in smaller units.
	if blockBytes := int64(usage.Bsize); blockBytes > 0 && maxAlignmentBytes%blockBytes == 0 { //nolint:unconvert // Bsize has 32 bits on some platforms.
		device.alignmentBytes = max(device.alignmentBytes, blockBytes)
	}
	device.number = status.Dev
	device.freesWholeExtents = uint32(usage.Type) == unix.BTRFS_SUPER_MAGIC
	return device, err
}

// containsPath reports whether path lies on the device.
func (d deviceInfo) containsPath(path string) bool {
	var status unix.Stat_t
	return d.number != 0 && unix.Stat(path, &status) == nil && status.Dev == d.number
}

// disableReadahead keeps the kernel from reading pages that the next evictFromCache would discard.
func disableReadahead(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_RANDOM)
	}
}
