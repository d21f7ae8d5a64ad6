package blobs

import (
	"strings"
	"sync"
	"time"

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

// throttle serves the reads and writes of chunks in directory one at a time, each in duration.
func (d *faultyDisks) throttle(directory string, duration time.Duration) {
	var device sync.Mutex
	d.faults.Store(directory, func(operation errorfs.Op) error {
		if isTransfer := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileWriteAt; isTransfer && strings.HasSuffix(operation.Path, ".chunks") {
			device.Lock()
			defer device.Unlock()
			time.Sleep(duration)
		}
		return nil
	})
}

// fail makes every operation on directory return err.
func (d *faultyDisks) fail(directory string, err error) {
	d.faults.Store(directory, func(errorfs.Op) error { return err })
}
