// Command chunkfiles measures the disk bandwidth of several ways to store chunks
// durably. journal/direct-io.md has the results.
package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	chunkBytes      = 1<<20 + directio.BlockBytes
	writerCount     = 72
	chunksPerWriter = 12
	// maxWritesInFlight is the limit of three storage nodes.
	maxWritesInFlight = 6
)

// layout is a way to store chunks.
type layout struct {
	name          string
	chunksPerFile int
	usesHugePages bool
}

func main() {
	for _, variant := range []layout{
		{"file per chunk, small pages", 1, false},
		{"shared file, small pages", chunksPerWriter, false},
		{"file per chunk, huge pages", 1, true},
		{"shared file, huge pages", chunksPerWriter, true},
	} {
		duration, err := variant.measureWrites()
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %.0f MB/s\n", variant.name, chunkBytes*writerCount*chunksPerWriter/1e6/duration.Seconds())
	}
}

func (l layout) measureWrites() (time.Duration, error) {
	directory, err := os.MkdirTemp("", "shredstore-chunkfiles-")
	if err != nil {
		return 0, err
	}
	buffers := make(chan []byte, maxWritesInFlight)
	for range maxWritesInFlight {
		buffer := make([]byte, chunkBytes) // The runtime aligns large allocations to pages.
		if l.usesHugePages {
			buffer = directio.AllocateBuffer(chunkBytes)[:chunkBytes]
		}
		rand.Read(buffer)
		buffers <- buffer
	}
	startedAt := time.Now()
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() error { return l.writeFiles(filepath.Join(directory, strconv.Itoa(index)), buffers) })
	}
	err = writers.Wait()
	return time.Since(startedAt), errors.Join(err, os.RemoveAll(directory))
}

func (l layout) writeFiles(directory string, buffers chan []byte) error {
	err := os.Mkdir(directory, 0o700)
	for index := 0; index < chunksPerWriter/l.chunksPerFile && err == nil; index++ {
		path := filepath.Join(directory, strconv.Itoa(index))
		err = errors.Join(l.writeFile(path+".tmp", buffers), os.Rename(path+".tmp", path), durable.SyncDirectory(vfs.Default, directory))
	}
	return err
}

// writeFile syncs after each chunk.
func (l layout) writeFile(path string, buffers chan []byte) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	directio.Enable(file)
	for range l.chunksPerFile {
		buffer := <-buffers
		_, writeErr := file.Write(buffer)
		buffers <- buffer
		err = errors.Join(err, writeErr, file.Sync())
	}
	return errors.Join(err, file.Close())
}
