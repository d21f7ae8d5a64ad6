package blob

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
)

// scanWindowBytes holds at least one whole record.
const scanWindowBytes = 4 << 20

// scanner finds the records of a file without an index.
type scanner struct {
	file   vfs.File
	volume blobapi.VolumeID
	// schedule runs each read.
	schedule func(sizeBytes int, read func() error) error
	// visit receives nil data for a record whose header alone is intact. It must not retain data.
	visit func(header recordHeader, data []byte) error
	// hasSkippedData is set once bytes other than zeros were found outside any record.
	hasSkippedData bool
	// unreadable lists the ranges that the device failed to return.
	unreadable []protocol.Range
}

// scan visits the records from offset to sizeBytes in order.
func (s *scanner) scan(offset, sizeBytes int64) error {
	buffer := make([]byte, min(max(sizeBytes-offset, 0), scanWindowBytes))
	for offset < sizeBytes {
		offset = skipHole(s.file, offset, sizeBytes)
		window := buffer[:min(int64(len(buffer)), max(sizeBytes-offset, 0))]
		isLast := offset+int64(len(window)) >= sizeBytes
		err := s.schedule(len(window), func() (err error) {
			var unreadable []protocol.Range
			window, unreadable, err = readAroundErrors(s.file, window, offset)
			s.unreadable = append(s.unreadable, unreadable...)
			return err
		})
		if err != nil {
			return err
		}
		// A record that starts before limit lies wholly within the window.
		limit := len(window)
		if !isLast {
			limit -= maxRecordBytes
		}
		consumedBytes, err := s.scanWindow(window, limit, offset)
		if err != nil || isLast || limit <= 0 {
			return err
		}
		offset += int64(consumedBytes)
	}
	return nil
}

func (s *scanner) scanWindow(window []byte, limit int, offset int64) (position int, err error) {
	for position < limit {
		if !bytes.HasPrefix(window[position:], []byte(recordMagic)) {
			gap, _, _ := bytes.Cut(window[position:], []byte(recordMagic))
			gap = gap[:min(len(gap), limit-position)]
			s.hasSkippedData = s.hasSkippedData || bytes.Count(gap, []byte{0}) < len(gap)
			position += len(gap)
			continue
		}
		header, err := decodeRecordHeader(window[position:], s.volume, offset+int64(position))
		if err != nil {
			s.hasSkippedData = true
			position++
			continue
		}
		data := window[position+recordHeaderBytes:]
		if header.verifyPieces(data, 0, header.dataBytes) == nil {
			data = data[:header.dataBytes]
		} else {
			data = nil
		}
		if err := s.visit(header, data); err != nil {
			return 0, err
		}
		position += int(header.location.GetSize())
	}
	return position, nil
}

// IsDiskDirectory reports whether directory is a blob directory, or may be one because it cannot be listed.
func IsDiskDirectory(directory string) bool {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() == identityFileName || parseFileName(entry.Name()) != 0 {
			return true
		}
	}
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

// ReadChunksOffline passes every intact chunk in a blob directory to visit, which must not retain
// data. It ignores indexes and deletions, and changes nothing. It also returns how many
// records and files are damaged; a write that is in progress or was torn counts too.
func ReadChunksOffline(directory string, visit func(header blobapi.ChunkHeader, data []byte) error) (damagedCount int, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		volume := parseFileName(entry.Name())
		if volume == 0 || !strings.HasSuffix(entry.Name(), chunksSuffix) {
			continue
		}
		s := scanner{volume: volume, schedule: func(_ int, read func() error) error { return read() }}
		s.visit = func(header recordHeader, data []byte) error {
			if data == nil {
				damagedCount++
				return nil
			}
			return visit(header.ChunkHeader, data)
		}
		if s.file, err = vfs.Default.Open(filepath.Join(directory, entry.Name())); errors.Is(err, fs.ErrNotExist) {
			continue // A running node has removed the replica.
		} else if err != nil {
			return damagedCount, err
		}
		sizeBytes, err := getFileSize(s.file)
		if err := errors.Join(err, s.scan(0, sizeBytes), s.file.Close()); err != nil {
			return damagedCount, err
		}
		if s.hasSkippedData || len(s.unreadable) > 0 {
			damagedCount++
		}
	}
	return damagedCount, nil
}
