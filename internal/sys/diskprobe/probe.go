// Package diskprobe measures whether the medium under a directory works, by
// writing a block to it, syncing it and reading it back.
package diskprobe

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// FileName is the file that a probe keeps in its directory. It holds random bytes.
const FileName = "disk-probe"

// ErrReplaced means that a path no longer leads to the file that was opened there.
var ErrReplaced = errors.New("was deleted, moved or unmounted")

// CheckPath fails with ErrReplaced unless the name of file still leads to it.
func CheckPath(file durable.File) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	current, err := os.Stat(file.Name())
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !os.SameFile(opened, current)) {
		return fmt.Errorf("%s %w", file.Name(), ErrReplaced)
	}
	return err
}

// probe keeps its directory and its file open, so that their inode numbers cannot
// be reused by a replacement.
type probe struct {
	filesystem vfs.FS
	directory  durable.File
	// file is nil until it has been created.
	file          durable.File
	written, read []byte
}

func (p *probe) close() {
	_ = p.directory.Close()
	if p.file != nil {
		_ = p.file.Close()
	}
}

// check blocks for as long as the disk does. A full disk passes: it answers, its
// data is readable, and deletions must still reach it.
func (p *probe) check() error {
	if err := CheckPath(p.directory); err != nil {
		return err
	}
	if err := p.writeAndReadBlock(); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	return nil
}

func (p *probe) writeAndReadBlock() error {
	if p.file == nil {
		file, err := durable.OpenFile(p.filesystem, filepath.Join(p.directory.Name(), FileName), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		p.file = file
		blockBytes := directio.GetAlignment(file)
		directio.EnableAligned(file, blockBytes)
		p.written, p.read = directio.AllocateBuffer(blockBytes)[:blockBytes], directio.AllocateBuffer(blockBytes)[:blockBytes]
	}
	if err := CheckPath(p.file); err != nil {
		return err
	}
	// The access check fails on a filesystem that has become read-only, whereas a write
	// through an older descriptor may not.
	if err := unix.Access(p.file.Name(), unix.W_OK); err != nil {
		return &fs.PathError{Op: "write", Path: p.file.Name(), Err: err}
	}
	rand.Read(p.written)
	if _, err := p.file.WriteAt(p.written, 0); err != nil {
		return err
	}
	if err := p.file.SyncData(); err != nil {
		return err
	}
	if _, err := p.file.ReadAt(p.read, 0); err != nil {
		return err
	}
	if !bytes.Equal(p.read, p.written) {
		return fmt.Errorf("%s does not hold the block that was just written to it", p.file.Name())
	}
	return nil
}
