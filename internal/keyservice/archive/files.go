package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// FileKind says what the body of an archive file holds.
type FileKind byte

// The kinds of archive file.
const (
	// KindSegment holds length-prefixed commands.
	KindSegment FileKind = iota + 1
	// KindBasePart holds one chunk of state.Export.
	KindBasePart
	// KindManifest is empty. It completes a base, and its name holds the part count.
	KindManifest
)

// FileMagic starts every archive file. It is followed by the format version and a
// newline, the kind, the body, in version 2 a signature, and a CRC-32C of those and of
// the file's name.
const FileMagic = "shredstore key archive "

const (
	unsignedHeader = FileMagic + "1\n"
	signedHeader   = FileMagic + "2\n"
)

// File names sort by sequence. Each incarnation has its own directory.
const (
	markFormat    = "%020d-%08x"
	segmentFormat = "segment-" + markFormat + "-" + markFormat
	// provisionalFormat is that of a segment with a file.minBaseSequence.
	provisionalFormat = segmentFormat + "-awaits-%d"
	basePartFormat    = "base-" + markFormat + "-%06d"
	manifestFormat    = "manifest-" + markFormat + "-%06d"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func getClusterPrefix(cluster wire.ClusterID) string {
	return repository.GetKeyArchiveDirectory(cluster) + "/"
}

// file describes an archive file, as far as its name does.
type file struct {
	kind        FileKind
	incarnation uint64
	// start is the mark before a segment's first command.
	start state.HistoryPosition
	end   state.HistoryPosition
	// partIndex of a manifest follows that of its last part.
	partIndex int
	// minBaseSequence is zero except in a provisional segment, which a mirror got while it awaited a base
	// of at least that sequence. Until it has one, no acknowledgement relies on the segment.
	minBaseSequence uint64
}

func (f file) getName(cluster wire.ClusterID) string {
	directory := fmt.Sprintf("%s%06d/", getClusterPrefix(cluster), f.incarnation)
	switch {
	case f.minBaseSequence != 0:
		return directory + fmt.Sprintf(provisionalFormat, f.start.Sequence, f.start.Checksum, f.end.Sequence, f.end.Checksum, f.minBaseSequence)
	case f.kind == KindSegment:
		return directory + fmt.Sprintf(segmentFormat, f.start.Sequence, f.start.Checksum, f.end.Sequence, f.end.Checksum)
	case f.kind == KindBasePart:
		return directory + fmt.Sprintf(basePartFormat, f.end.Sequence, f.end.Checksum, f.partIndex)
	default:
		return directory + fmt.Sprintf(manifestFormat, f.end.Sequence, f.end.Checksum, f.partIndex)
	}
}

func parseName(cluster wire.ClusterID, name string) (parsed file, isValid bool) {
	scanName := func(format string, fields ...any) bool {
		_, err := fmt.Sscanf(name, getClusterPrefix(cluster)+"%06d/"+format, append([]any{&parsed.incarnation}, fields...)...)
		return err == nil
	}
	switch start, end := &parsed.start, &parsed.end; {
	case scanName(segmentFormat, &start.Sequence, &start.Checksum, &end.Sequence, &end.Checksum):
		parsed.kind = KindSegment
		if len(name) > len(parsed.getName(cluster)) {
			scanName(provisionalFormat, &start.Sequence, &start.Checksum, &end.Sequence, &end.Checksum, &parsed.minBaseSequence)
		}
	case scanName(basePartFormat, &end.Sequence, &end.Checksum, &parsed.partIndex):
		parsed.kind = KindBasePart
	case scanName(manifestFormat, &end.Sequence, &end.Checksum, &parsed.partIndex):
		parsed.kind = KindManifest
	}
	return parsed, parsed.kind != 0 && parsed.getName(cluster) == name
}

func computeChecksum(name string, content []byte) uint32 {
	return crc32.Update(crc32.Checksum(content, castagnoliTable), castagnoliTable, []byte(path.Base(name)))
}

func encodeFile(name string, kind FileKind, body, signature []byte) []byte {
	header := signedHeader
	if len(signature) == 0 {
		header = unsignedHeader
	}
	content := slices.Concat([]byte(header), []byte{byte(kind)}, body, signature, make([]byte, crc32.Size))
	checked := content[:len(content)-crc32.Size]
	return wire.AppendUint32(checked, computeChecksum(name, checked))
}

// DecodeFile checks the checksum of the archive file called name and returns its
// kind and body.
func DecodeFile(name string, content []byte) (FileKind, []byte, error) {
	kind, body, _, err := splitFile(name, content)
	return kind, body, err
}

func splitFile(name string, content []byte) (kind FileKind, body, signature []byte, err error) {
	checkedEnd := len(content) - crc32.Size
	bodyEnd, isSigned := checkedEnd, bytes.HasPrefix(content, []byte(signedHeader))
	if isSigned {
		bodyEnd -= signatureBytes
	}
	if bodyEnd <= len(signedHeader) || (!isSigned && !bytes.HasPrefix(content, []byte(unsignedHeader))) ||
		binary.BigEndian.Uint32(content[checkedEnd:]) != computeChecksum(name, content[:checkedEnd]) {
		return 0, nil, nil, fmt.Errorf("key archive file %s has a wrong header or checksum: %w", name, wire.ErrCorrupt)
	}
	return FileKind(content[len(signedHeader)]), content[len(signedHeader)+1 : bodyEnd], content[bodyEnd:checkedEnd], nil
}

// DecodeSegment returns the encoded commands in the body of a segment.
func DecodeSegment(body []byte) ([][]byte, error) {
	var commands [][]byte
	decoder := wire.NewDecoder(body)
	for decoder.Remaining() > 0 {
		commands = append(commands, decoder.Bytes())
	}
	return commands, decoder.Err()
}
