package chains

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

var layerNamePattern = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{16}$`)

// IsFirstPart reports whether the file at filePath starts the export stream of a
// layer in a directory repository.
func IsFirstPart(filePath string) bool {
	name := filepath.Base(filePath)
	return name == formatPartName(getLayerName(name), 0) && layerNamePattern.MatchString(getLayerName(name))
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
