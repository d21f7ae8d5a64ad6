// Command diskbytes attributes each request to the ext4 device of a `shredstore dev` cluster to a kind of file. It runs as
// root with tracefs mounted, from before the cluster's start until SIGINT or SIGTERM. It then prints one line for each
// request: the Unix time, the latency in µs, the block layer's flags, the bytes and the kind. See journal/disk-bytes.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sectorsPerBlock = 8
	scanInterval    = 200 * time.Millisecond
	// archiveKind is the kind of a directory with too many files to scan. Its files are identified by their parent.
	archiveKind = "archive"
)

var (
	directory = flag.String("directory", os.TempDir(), "directory that contains the cluster, at any depth")
	tracefs   = flag.String("tracefs", "/sys/kernel/tracing", "mount point of tracefs")

	events       = []string{"block/block_rq_issue", "block/block_rq_complete", "ext4/ext4_allocate_blocks", "ext4/ext4_allocate_inode"}
	rolePattern  = regexp.MustCompile(`/cluster/(storage|key|backups|logs)`)
	classPattern = regexp.MustCompile(`archive|backups/keys|backups/|/(log|index|key-state|blobs|packs|seals)\b`)
)

type file struct {
	kind   string
	parent *file
}

func (f *file) getKind() string {
	switch {
	case f == nil:
		return "metadata"
	case f.kind == "" && f.parent != nil:
		return f.parent.getKind()
	}
	return f.kind
}

type request struct {
	issuedAt, latency float64
	flags             string
	sizeBytes         int
	file              *file
}

type account struct {
	filesByInode map[int]*file
	filesByBlock map[int]*file
	pending      map[string]int
	requests     []request
}

func classifyPath(path string) string {
	role := "other"
	if match := rolePattern.FindStringSubmatch(path); match != nil {
		role = match[1]
	}
	class := strings.Trim(classPattern.FindString(path), "/")
	if class == "backups/keys" {
		class = archiveKind
	}
	return strings.TrimSuffix(role+"-"+class, "-")
}

// scanDirectories names the directories, whose kind their files inherit.
func scanDirectories() map[int]string {
	kinds := map[int]string{}
	_ = filepath.WalkDir(*directory, func(path string, entry fs.DirEntry, _ error) error {
		var status unix.Stat_t
		if entry == nil || !entry.IsDir() || unix.Stat(path, &status) != nil {
			return nil
		}
		if kinds[int(status.Ino)] = classifyPath(path); strings.HasSuffix(kinds[int(status.Ino)], archiveKind) {
			return fs.SkipDir
		}
		return nil
	})
	return kinds
}

func (a *account) findFile(inode int) *file {
	if a.filesByInode[inode] == nil {
		a.filesByInode[inode] = &file{kind: "unknown"}
	}
	return a.filesByInode[inode]
}

func (a *account) addEvent(line, device string) {
	head, tail, _ := strings.Cut(line, ": ")
	fields := strings.Fields(tail)
	if len(fields) < 7 || (fields[1] != device && fields[2] != device) {
		return
	}
	parseField := func(index int) int { number, _ := strconv.Atoi(fields[index]); return number }
	seconds, _ := strconv.ParseFloat(head[strings.LastIndexByte(head, ' ')+1:], 64)
	getKey := func(flags, sector string) string {
		if flags == "FF" {
			return flags
		}
		return sector
	}
	switch fields[0] {
	case "ext4_allocate_inode:": // dev D ino I dir P
		a.filesByInode[parseField(4)] = &file{parent: a.findFile(parseField(6))}
	case "ext4_allocate_blocks:": // dev D ino I flags F len L block B
		owner := a.findFile(parseField(4))
		for offset := range parseField(8) {
			a.filesByBlock[parseField(10)+offset] = owner
		}
	case "block_rq_issue:": // D FLAGS BYTES () SECTOR + SECTORS
		a.pending[getKey(fields[2], fields[5])] = len(a.requests)
		a.requests = append(a.requests, request{seconds, 0, fields[2], parseField(7) * 512, a.filesByBlock[parseField(5)/sectorsPerBlock]})
	case "block_rq_complete:": // D FLAGS () SECTOR + SECTORS
		if index, exists := a.pending[getKey(fields[2], fields[4])]; exists {
			a.requests[index].latency = seconds - a.requests[index].issuedAt
			delete(a.pending, getKey(fields[2], fields[4]))
		}
	}
}

func traceRequests(ctx context.Context) (*account, error) {
	var status unix.Stat_t
	instance := filepath.Join(*tracefs, "instances", fmt.Sprint("diskbytes-", os.Getpid()))
	if err := errors.Join(unix.Stat(*directory, &status), os.Mkdir(instance, 0o700)); err != nil {
		return nil, err
	}
	defer os.Remove(instance)
	setOption := func(name, value string) error { return os.WriteFile(filepath.Join(instance, name), []byte(value), 0) }
	err := errors.Join(setOption("trace_clock", "mono"), setOption("buffer_size_kb", "8192"))
	for _, event := range events {
		err = errors.Join(err, setOption("events/"+event+"/enable", "1"))
	}
	pipe, openErr := os.Open(filepath.Join(instance, "trace_pipe"))
	if err := errors.Join(err, openErr); err != nil {
		return nil, err
	}
	defer pipe.Close()
	a := &account{filesByInode: map[int]*file{}, filesByBlock: map[int]*file{}, pending: map[string]int{}}
	device, scannedAt := fmt.Sprintf("%d,%d", unix.Major(status.Dev), unix.Minor(status.Dev)), time.Time{}
	for lines := bufio.NewScanner(pipe); ctx.Err() == nil && lines.Scan(); {
		a.addEvent(lines.Text(), device)
		if time.Since(scannedAt) > scanInterval {
			for inode, kind := range scanDirectories() {
				a.findFile(inode).kind = kind
			}
			scannedAt = time.Now()
		}
	}
	return a, nil
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	a, err := traceRequests(ctx)
	stop()
	var monotonic unix.Timespec
	if err := errors.Join(err, unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)); err != nil {
		log.Fatal(err)
	}
	bootTime, output := float64(time.Now().UnixNano()-monotonic.Nano())/1e9, bufio.NewWriter(os.Stdout)
	defer output.Flush()
	for _, next := range a.requests {
		kind := next.file.getKind()
		if strings.Contains(next.flags, "M") {
			kind = "metadata"
		}
		fmt.Fprintf(output, "%.6f %.0f %s %d %s\n", bootTime+next.issuedAt, next.latency*1e6, next.flags, next.sizeBytes, kind)
	}
}
