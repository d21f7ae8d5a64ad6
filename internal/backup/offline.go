package backup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// IsFirstPart reports whether the file at filePath starts the export stream of a
// layer in a directory repository.
func IsFirstPart(filePath string) bool {
	name := filepath.Base(filePath)
	return name == formatPartName(getLayerName(name), 0) && !parseID(getJobID(name)).IsZero()
}

// OpenStream returns the export stream that starts in the file at firstPartPath.
// It is for offline inspection: it is read-only, and needs no manifest or index,
// so it also reads the layers of unfinished and pruned backups as far as they go.
func OpenStream(firstPartPath string) io.Reader {
	return &blockReader{readAt: func(offset int64) ([]byte, error) {
		if offset%partBytes != 0 {
			return nil, io.EOF
		}
		part, err := os.ReadFile(formatPartName(getLayerName(firstPartPath), offset))
		if errors.Is(err, fs.ErrNotExist) || (err == nil && len(part) == 0) {
			return nil, io.EOF
		}
		return part, err
	}}
}
