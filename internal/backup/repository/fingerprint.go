package repository

import (
	"context"
	"fmt"
	"math"
	"os"
	"path"
	"strconv"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"
)

// Fingerprint holds two properties of a stored file that a copy of it lacks. Either can change
// alone: Address with the mount options or the endpoint's name, and ChangeTime with the file's owner.
type Fingerprint struct {
	Address, ChangeTime string
}

// Fingerprinter is a Repository that tells a file from a copy of it. The file must be alone in its directory.
type Fingerprinter interface {
	GetFingerprint(ctx context.Context, name string) (Fingerprint, error)
	// MatchFingerprint reports whether the file called name is the one that had expected.
	// It may fail with wire.ErrNotFound.
	MatchFingerprint(ctx context.Context, name string, expected Fingerprint) (bool, error)
}

func (d *directory) GetFingerprint(ctx context.Context, name string) (Fingerprint, error) {
	fingerprint, _, err := d.describeParent(ctx, name)
	return fingerprint, err
}

// describeParent also returns the creation time in Unix nanoseconds, or math.MaxInt64 if the file system does not report it.
func (d *directory) describeParent(ctx context.Context, name string) (fingerprint Fingerprint, birthTime int64, _ error) {
	birthTime = math.MaxInt64
	err := d.accessFile(ctx, name, func(root *os.Root) error {
		// A hard link shares every property of its file, but a directory cannot have one.
		parent, err := root.Open(path.Dir(name))
		if err != nil {
			return err
		}
		defer parent.Close()
		info, err := parent.Stat()
		if err != nil {
			return err
		}
		status := info.Sys().(*syscall.Stat_t)
		// The device number is omitted, because it differs between the hosts that mount one file system.
		fingerprint = Fingerprint{Address: fmt.Sprint("inode ", status.Ino), ChangeTime: fmt.Sprint(status.Ctim.Nano())}
		var extended unix.Statx_t
		if unix.Statx(int(parent.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
			birthTime = time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano()
		}
		return nil
	})
	return fingerprint, birthTime, err
}

// MatchFingerprint accepts the inode number only of a directory that existed at expected.ChangeTime,
// because a new file system gives a copy the same number.
func (d *directory) MatchFingerprint(ctx context.Context, name string, expected Fingerprint) (bool, error) {
	actual, birthTime, err := d.describeParent(ctx, name)
	changeTime, parseErr := strconv.ParseInt(expected.ChangeTime, 10, 64)
	isYounger := parseErr == nil && birthTime > changeTime
	return err == nil && (actual.ChangeTime == expected.ChangeTime || (actual.Address == expected.Address && !isYounger)), err
}

func (b *bucket) getAddress() string {
	return b.client.Load().EndpointURL().Host + "/" + b.name + "/" + b.keyPrefix
}

func (b *bucket) GetFingerprint(ctx context.Context, name string) (fingerprint Fingerprint, err error) {
	err = b.accessFile(ctx, name, func(ctx context.Context, client *minio.Core) error {
		body, info, _, err := client.GetObject(ctx, b.name, b.keyPrefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		// Replication to another bucket keeps the time.
		fingerprint = Fingerprint{Address: b.getAddress(), ChangeTime: fmt.Sprintf("%d in %s/%s", info.LastModified.Unix(), b.name, b.keyPrefix)}
		return body.Close()
	})
	return fingerprint, err
}

func (b *bucket) MatchFingerprint(ctx context.Context, name string, expected Fingerprint) (bool, error) {
	if b.getAddress() == expected.Address {
		return true, nil
	}
	actual, err := b.GetFingerprint(ctx, name)
	return err == nil && actual.ChangeTime == expected.ChangeTime, err
}
