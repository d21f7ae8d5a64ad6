package blob

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// errFileReturned closes a disk, so that it is opened again and loads the file.
var errFileReturned = errors.New("a file was put back after the disk had been opened")

// hasUnloadedChunks reports whether a chunks file of sizeBytes holds records that the replica has neither
// loaded nor written. Such a file must not be overwritten or removed.
func (r *replica) hasUnloadedChunks(sizeBytes int64) bool {
	if !r.isLoaded() {
		return false
	}
	endOffset, _ := r.state.GetProgress()
	return sizeBytes > endOffset && !r.writer.hasAppended.Load()
}

// checkFileIsLoaded closes the disk if the replica has unloaded chunks.
func (r *replica) checkFileIsLoaded() error {
	if r.writer.hasAppended.Load() {
		return nil
	}
	sizeBytes, err := r.getChunksFileSize()
	if err == nil && r.hasUnloadedChunks(sizeBytes) {
		err = fmt.Errorf("volume %s: %w", r.volume, errFileReturned)
		r.disk.cancel(err)
	}
	return err
}

// watchForReturnedFiles closes the disk once a file with unloaded chunks has stopped growing.
func (d *disk) watchForReturnedFiles() {
	var previous map[blobapi.VolumeID]int64
	for wait.Sleep(d.ctx, idleProbeInterval) == nil {
		current := d.measureReturnedFiles()
		for volume, sizeBytes := range current {
			if previous[volume] == sizeBytes {
				d.cancel(fmt.Errorf("volume %s: %w", volume, errFileReturned))
			}
		}
		previous = current
	}
}

// measureReturnedFiles ignores errors, which the probe reports.
func (d *disk) measureReturnedFiles() map[blobapi.VolumeID]int64 {
	sizes := map[blobapi.VolumeID]int64{}
	names, _ := d.filesystem.List(d.directory)
	for _, name := range names {
		if volume := parseFileName(name); volume != 0 && strings.HasSuffix(name, chunksSuffix) {
			r := d.getReplica(volume)
			if sizeBytes, _ := r.getChunksFileSize(); r.hasUnloadedChunks(sizeBytes) {
				sizes[volume] = sizeBytes
			}
		}
	}
	return sizes
}
