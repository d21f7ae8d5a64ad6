// Command segmentwrites measures synced appends to log segments that were prepared in different ways.
// See journal/background-pacing.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const segmentBytes = 64 << 20

var (
	directory    = flag.String("dir", os.TempDir(), "directory for the files")
	batchBytes   = flag.Int("batch-bytes", 256<<10, "size of each write")
	segmentCount = flag.Int("segments", 4, "files for each method")
)

var methods = []string{"keep-size", "full-size", "advised", "read", "recycled"}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func prepareSegment(file *os.File, method string) {
	descriptor, step := int(file.Fd()), make([]byte, 128<<10)
	if method == "keep-size" {
		requireNoError(unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, segmentBytes))
		return
	}
	requireNoError(unix.Fallocate(descriptor, 0, 0, segmentBytes))
	for offset := int64(0); offset < segmentBytes; offset += int64(len(step)) {
		var err error
		switch method {
		case "advised":
			err = unix.Fadvise(descriptor, offset, int64(len(step)), unix.FADV_WILLNEED)
		case "read":
			_, err = file.ReadAt(step, offset)
		case "recycled":
			_, err = file.WriteAt(step, offset)
		}
		requireNoError(err)
	}
	requireNoError(file.Sync())
}

type timings struct{ preparations, writes, syncs []time.Duration }

func (t *timings) measureSegment(file *os.File, method string) {
	startedAt, batch := time.Now(), make([]byte, *batchBytes)
	prepareSegment(file, method)
	t.preparations = append(t.preparations, time.Since(startedAt))
	for offset := 0; offset+len(batch) <= segmentBytes; offset += len(batch) {
		startedAt = time.Now()
		_, err := file.WriteAt(batch, int64(offset))
		requireNoError(err)
		writtenAt := time.Now()
		requireNoError(unix.Fdatasync(int(file.Fd())))
		t.writes, t.syncs = append(t.writes, writtenAt.Sub(startedAt)), append(t.syncs, time.Since(writtenAt))
	}
}

func formatDurations(durations []time.Duration) string {
	slices.Sort(durations)
	var total time.Duration
	for _, duration := range durations {
		total += duration
	}
	count := len(durations)
	return fmt.Sprintf("mean %d, p50 %d, p99 %d µs",
		total.Microseconds()/int64(count), durations[count/2].Microseconds(), durations[count*99/100].Microseconds())
}

func main() {
	flag.Parse()
	results := make([]timings, len(methods))
	for round := range *segmentCount {
		for index, method := range methods {
			file, err := os.Create(filepath.Join(*directory, fmt.Sprintf("segment-%s-%d", method, round)))
			requireNoError(err)
			// The files stay until the end, so that each takes new memory.
			defer os.Remove(file.Name())
			results[index].measureSegment(file, method)
			requireNoError(file.Close())
		}
	}
	for index, result := range results {
		fmt.Printf("%-9s prepare: %s; write: %s; sync: %s\n", methods[index],
			formatDurations(result.preparations), formatDurations(result.writes), formatDurations(result.syncs))
	}
}
