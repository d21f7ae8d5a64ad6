package repository

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// Fingerprint holds two properties of a stored file that a copy of it lacks. Either can change
// alone: Address with the mount options or the endpoint's name, and ChangeTime with the file's owner.
type Fingerprint struct {
	Address, ChangeTime string
}

// Fingerprinter is a Repository that tells a file from a copy of it. The file must be alone in its directory.
type Fingerprinter interface {
	GetFingerprint(ctx context.Context, name string) (Fingerprint, error)
	// MatchFingerprint reports whether the file called name has either property of expected.
	// It may fail with wire.ErrNotFound.
	MatchFingerprint(ctx context.Context, name string, expected Fingerprint) (bool, error)
}

func (d *directory) GetFingerprint(ctx context.Context, name string) (Fingerprint, error) {
	var info fs.FileInfo
	err := d.accessFile(ctx, name, func(root *os.Root) (err error) {
		// A hard link shares every property of its file, but a directory cannot have one.
		info, err = root.Stat(path.Dir(name))
		return err
	})
	if err != nil {
		return Fingerprint{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	// The device number is omitted, because it differs between the hosts that mount one file system.
	return Fingerprint{Address: fmt.Sprint("inode ", status.Ino), ChangeTime: fmt.Sprint(status.Ctim.Nano())}, nil
}

func (d *directory) MatchFingerprint(ctx context.Context, name string, expected Fingerprint) (bool, error) {
	actual, err := d.GetFingerprint(ctx, name)
	return err == nil && (actual.Address == expected.Address || actual.ChangeTime == expected.ChangeTime), err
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
