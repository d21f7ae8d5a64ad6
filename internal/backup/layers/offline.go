package layers

import (
	"encoding/hex"
	"os"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// FileVisitor receives the contents of repository files.
type FileVisitor interface {
	VisitRecord(user wire.StorageID, record storageapi.Record) error
	VisitChunk(id storageapi.ChunkID, chunk []byte) error
}

// VisitFile passes visitor the records or chunks in the file at filePath, if that is a
// segment, a bundle or a blob. It is for offline inspection: it needs no manifest or index, so it
// also reads the files of unfinished and pruned backups, and the intact parts of
// damaged ones.
func VisitFile(filePath string, visitor FileVisitor) error {
	name, isValid := parseFileName(filePath)
	if !isValid {
		return nil
	}
	if strings.HasSuffix(name.id, recordsSuffix) || strings.HasSuffix(name.id, bundleSuffix) {
		return visitSegmentFile(filePath, visitor)
	}
	idText, partText, _ := strings.Cut(getOriginalName(name.id), ".")
	id, idErr := hex.DecodeString(idText)
	partIndex, partErr := strconv.ParseUint(partText, 10, 32)
	if idErr != nil || partErr != nil || len(id) != len(storageapi.BlobID{}) {
		return nil
	}
	content, err := os.ReadFile(filePath)
	chunkID := storageapi.ChunkID{User: name.user, Blob: storageapi.BlobRef{ID: storageapi.BlobID(id)}, Index: uint32(partIndex) * chunksPerPart}
	for ; len(content) > 0 && err == nil; chunkID.Index++ {
		var chunk []byte
		if chunk, content, err = cutFrame(content); err == nil {
			err = visitor.VisitChunk(chunkID, chunk)
		}
	}
	return err
}

func visitSegmentFile(filePath string, visitor FileVisitor) error {
	content, err := os.ReadFile(filePath)
	for _, block := range strings.Split(string(content), segmentMagic)[1:] {
		items, _, blockErr := cutBlock([]byte(segmentMagic + block))
		for _, decoded := range items {
			isOfCatalog := len(decoded.blobs) > 0 && len(decoded.Record.Meta)+len(decoded.Record.Value) == 0
			if decoded.Kind != export.KindRecord || decoded.isLost || isOfCatalog {
				continue
			}
			if err := visitor.VisitRecord(decoded.User, decoded.Record); err != nil {
				return err
			}
		}
		if err == nil {
			err = blockErr
		}
	}
	return err
}
