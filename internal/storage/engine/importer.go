package engine

import (
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// payloadImporter stores payloads that did not arrive through the log.
// Reclamation ignores its packs until release.
type payloadImporter struct {
	store  *valueStore
	writer *packWriter
	packs  []*pack
}

func (s *valueStore) newImporter() *payloadImporter { return &payloadImporter{store: s} }

// add returns a pointer that is valid after finish.
func (i *payloadImporter) add(meta, value []byte) (pointer Pointer, err error) {
	if len(meta)+len(value) == 0 {
		return Pointer{}, nil
	}
	if i.writer == nil {
		if i.writer, err = i.store.createPack(iosched.Repair); err != nil {
			return Pointer{}, err
		}
	}
	address := NewAddress(importedSegmentBit|wal.SegmentID(i.writer.number), uint32(i.writer.output.size))
	i.writer.addRow(address, i.writer.writePayload(meta, value))
	if i.writer.output.size >= maxPackBytes {
		err = i.finish()
	}
	return NewPointer(address, meta, value), err
}

// finish makes the added payloads durable and readable.
func (i *payloadImporter) finish() error {
	writer := i.writer
	if i.writer = nil; writer == nil {
		return nil
	}
	installed, err := i.store.installPack(writer, true)
	if err == nil {
		i.packs = append(i.packs, installed)
	}
	return err
}

// release lets reclamation drop the payloads that the index does not refer to.
func (i *payloadImporter) release() {
	if i.writer != nil {
		_ = i.store.discardPack(i.writer) // The next start removes temporary files.
	}
	i.store.mutex.Lock()
	defer i.store.mutex.Unlock()
	for _, pack := range i.packs {
		pack.isPending = false
	}
}
