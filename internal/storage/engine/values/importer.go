package values

import (
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// Importer stores payloads that did not arrive through the log. Reclamation ignores its packs until Release.
type Importer struct {
	store    *Store
	writer   *packWriter
	packs    []*pack
	getClass func() iosched.Class
}

// NewImporter returns an Importer, whose Release the caller must call.
func (s *Store) NewImporter(getClass func() iosched.Class) *Importer {
	return &Importer{store: s, getClass: getClass}
}

// Add returns a pointer that is valid after Finish.
func (i *Importer) Add(meta, value []byte) (pointer Pointer, err error) {
	if len(meta)+len(value) == 0 {
		return Pointer{}, nil
	}
	if i.writer == nil {
		if i.writer, err = i.store.createPack(i.getClass, nil); err != nil {
			return Pointer{}, err
		}
	}
	address := NewAddress(ImportedSegmentBit|wal.SegmentID(i.writer.number), uint32(i.writer.output.Size))
	i.writer.addRow(address, i.writer.writePayload(meta, value))
	if i.writer.output.Size >= maxPackBytes {
		err = i.Finish()
	}
	return NewPointer(address, meta, value), err
}

// Finish makes the added payloads durable and readable.
func (i *Importer) Finish() error {
	writer := i.writer
	i.writer = nil
	if writer == nil {
		return nil
	}
	installed, err := i.store.installPack(writer, true)
	if err == nil {
		i.packs = append(i.packs, installed)
	}
	return err
}

// Release lets reclamation drop the payloads that the index does not refer to.
func (i *Importer) Release() {
	if i.writer != nil {
		_ = i.store.discardPack(i.writer) // The next start removes temporary files.
	}
	i.store.mutex.Lock()
	defer i.store.mutex.Unlock()
	for _, pack := range i.packs {
		pack.isPending = false
	}
}
