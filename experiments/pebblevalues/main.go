// Command pebblevalues compares the storage engine, which leaves values in the
// log, with three designs that keep them or their pointers in Pebble's memtable.
// It runs replicas on one disk without Raft. See journal/value-storage.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	design := flag.String("design", "engine", "engine, pebble-pointers, pebble-blobs or pebble-inline")
	writeCount := flag.Int("writes", 2_000_000, "number of writes")
	readCount := flag.Int("reads", 300_000, "number of uniform random reads")
	valueBytes := flag.Int("value-bytes", 1150, "mean value size")
	overwritePercent := flag.Int("overwrite-percent", 80, "share of writes that replace a value")
	cacheMebibytes := flag.Int64("cache-mib", 128, "block cache per replica")
	replicaCount := flag.Int("replicas", 3, "number of replicas")
	bypassPageCache := flag.Bool("no-page-cache", false, "keep dropping the files from the page cache, as on a node with little memory")
	flag.Parse()
	directory, err := os.MkdirTemp("", "pebblevalues")
	exitOnError(err)
	defer os.RemoveAll(directory)

	if *bypassPageCache {
		go dropCachedPages(directory)
	}
	load := newWorkload(*writeCount, *valueBytes, *overwritePercent)
	replicas := make([]*replica, *replicaCount)
	for index := range replicas {
		replicas[index] = openReplica(filepath.Join(directory, strconv.Itoa(index)), *design, *cacheMebibytes<<20)
	}
	fmt.Printf("%-16s", *design)
	measurePhase("write", *writeCount, func() {
		var writers sync.WaitGroup
		for _, r := range replicas {
			writers.Go(func() { r.applyWorkload(load) })
		}
		writers.Wait()
	})
	fmt.Printf(" | %5d MB on disk, %4d MB index, %4d MB live", sumFileSizes(directory)/int64(len(replicas))/1e6,
		sumFileSizes(filepath.Join(directory, "0", "index"))/1e6, load.recordCount**valueBytes/1e6)
	measurePhase("read", *readCount, func() { load.verifyRandomReads(replicas[0].store, *readCount) })
	fmt.Println()
	for _, r := range replicas {
		exitOnError(r.store.close())
		exitOnError(r.log.Close())
	}
}

// measurePhase prints the rate of run, and its processor time and disk traffic per
// operation.
func measurePhase(operation string, count int, run func()) {
	const blockBytes = 512
	var before, after syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	started := time.Now()
	run()
	elapsed := time.Since(started)
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	processorNanos := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	fmt.Printf(" | %7.0f %ss/s %6.1f cpu-µs %6d B written %6d B read", float64(count)/elapsed.Seconds(), operation,
		float64(processorNanos)/1e3/float64(count),
		(after.Oublock-before.Oublock)*blockBytes/int64(count), (after.Inblock-before.Inblock)*blockBytes/int64(count))
}

func sumFileSizes(directory string) (totalBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}

func dropCachedPages(directory string) {
	for range time.Tick(50 * time.Millisecond) {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "*"))
		for _, path := range paths {
			if file, err := os.Open(path); err == nil {
				exitOnError(errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
			}
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
