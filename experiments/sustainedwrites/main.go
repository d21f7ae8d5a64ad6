// Command sustainedwrites appends to three logs at a fixed rate, in new or in recycled files. For every few seconds it
// prints the rate, the mean time of a write and of a sync, and the longest of both. See journal/device-congestion.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	logCount, segmentBytes = 3, 64 << 20
	period                 = 3 * time.Second
)

var (
	bytesPerSecond = flag.Int("rate", 500e6, "bytes per second of all logs")
	newRate        = flag.Int("new-rate", 0, "bytes per second of a fourth writer, which is not measured and always creates files")
	batchBytes     = flag.Int("batch", 512<<10, "bytes of each write, at most 2 MiB")
	duration       = flag.Duration("duration", time.Minute, "length of the run")
	ringSize       = flag.Int("ring", 1<<20, "segments of each log, after which the oldest is overwritten")
	isDirect       = flag.Bool("direct", false, "bypass the page cache")
	isRecreated    = flag.Bool("recreate", false, "remove and create the oldest segment instead of overwriting it")
	isCacheDropped = flag.Bool("drop-cache", false, "drop each finished segment from the page cache")
)

type sample struct {
	batchCount                   int
	writeTime, syncTime, maxTime time.Duration
}

type recorder struct {
	startedAt time.Time
	mutex     sync.Mutex
	samples   []sample
}

func (r *recorder) writeBatch(file *os.File, batch []byte, offset int) error {
	startedAt := time.Now()
	_, err := file.WriteAt(batch, int64(offset))
	writtenAt := time.Now()
	err = errors.Join(err, unix.Fdatasync(int(file.Fd())))
	syncedAt := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := &r.samples[min(int(startedAt.Sub(r.startedAt)/period), len(r.samples)-1)]
	current.batchCount++
	current.writeTime += writtenAt.Sub(startedAt)
	current.syncTime += syncedAt.Sub(writtenAt)
	current.maxTime = max(current.maxTime, syncedAt.Sub(startedAt))
	return err
}

func (r *recorder) writeLog(prefix string, rate, ringSize int) error {
	mapping, err := unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE)
	batch := mapping[2<<20:][:*batchBytes]
	openFlags := os.O_CREATE | os.O_RDWR
	if *isDirect {
		openFlags |= unix.O_DIRECT
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(batch)
	ticks := time.Tick(time.Duration(*batchBytes) * time.Second / time.Duration(rate))
	for segment := 0; time.Since(r.startedAt) < *duration; segment++ {
		path := fmt.Sprintf("%s-%d", prefix, segment%ringSize)
		if *isRecreated && segment >= ringSize {
			_ = os.Rename(path, path+".old")
			go os.Remove(path + ".old") // The directory is removed at the end.
		}
		file, err := os.OpenFile(path, openFlags, 0o600)
		if err != nil {
			return err
		}
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, segmentBytes)
		for offset := 0; offset < segmentBytes && err == nil; offset += *batchBytes {
			<-ticks
			err = r.writeBatch(file, batch, offset)
		}
		if *isCacheDropped {
			err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp("", "sustainedwrites")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	r := &recorder{startedAt: time.Now(), samples: make([]sample, *duration/period+1)}
	var writers sync.WaitGroup
	startWriter := func(r *recorder, name string, rate, ringSize int) {
		writers.Go(func() {
			if err := r.writeLog(filepath.Join(directory, name), rate, ringSize); err != nil {
				log.Print(err)
			}
		})
	}
	for index := range logCount {
		startWriter(r, fmt.Sprint(index), *bytesPerSecond/logCount, *ringSize)
	}
	if *newRate > 0 {
		startWriter(&recorder{startedAt: r.startedAt, samples: make([]sample, 1)}, "new", *newRate, math.MaxInt)
	}
	writers.Wait()
	fmt.Println("second, MB/s, write µs, sync µs, longest ms")
	for index, next := range r.samples[:len(r.samples)-1] {
		count := int64(max(next.batchCount, 1))
		fmt.Printf("%.0f %.0f %d %d %d\n", float64(index)*period.Seconds(), float64(next.batchCount**batchBytes)/1e6/period.Seconds(),
			next.writeTime.Microseconds()/count, next.syncTime.Microseconds()/count, next.maxTime.Milliseconds())
	}
}
