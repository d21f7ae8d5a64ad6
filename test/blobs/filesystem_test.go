package blobs

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/test/blobtest"
)

// faultyDisks makes the operations on chosen directories hang or fail.
type faultyDisks struct {
	faults sync.Map // directory to func(errorfs.Op) error
}

func (d *faultyDisks) configure(_ *blobtest.Node, config *blob.Config) {
	config.Filesystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		for directory, inject := range d.faults.Range {
			if strings.HasPrefix(operation.Path, directory.(string)) {
				err = inject.(func(errorfs.Op) error)(operation)
			}
		}
		return err
	}))
}

// hang blocks every operation on directory until resume is called.
func (d *faultyDisks) hang(directory string) (resume func()) {
	resumed := make(chan struct{})
	d.faults.Store(directory, func(errorfs.Op) error {
		<-resumed
		return nil
	})
	return sync.OnceFunc(func() { close(resumed) })
}

// fail makes every operation on directory return err.
func (d *faultyDisks) fail(directory string, err error) {
	d.faults.Store(directory, func(errorfs.Op) error { return err })
}
