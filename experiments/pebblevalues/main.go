// Command pebblevalues compares the storage engine, which leaves values in the
// log, with three designs that keep them or their pointers in Pebble's memtable.
// It runs three replicas on one disk without Raft. See journal/value-storage.md.
package main

import (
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
)

const replicaCount = 3

func main() {
	design := flag.String("design", "engine", "engine, pebble-pointers, pebble-blobs or pebble-inline")
	writeCount := flag.Int("writes", 2_000_000, "number of writes")
	readCount := flag.Int("reads", 300_000, "number of uniform random reads")
	valueBytes := flag.Int("value-bytes", 1150, "mean value size")
	overwritePercent := flag.Int("overwrite-percent", 80, "share of writes that replace a value")
	cacheMebibytes := flag.Int64("cache-mib", 128, "block cache per replica")
	flag.Parse()
	directory, err := os.MkdirTemp("", "pebblevalues")
	exitOnError(err)
	defer os.RemoveAll(directory)

	load := newWorkload(*writeCount, *valueBytes, *overwritePercent)
	var replicas [replicaCount]*replica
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
	fmt.Printf(" | %5d MB on disk, %4d MB index, %4d MB live", sumFileSizes(directory)/replicaCount/1e6,
		sumFileSizes(filepath.Join(directory, "0", "index"))/1e6, len(load.versions)**valueBytes/1e6)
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

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
