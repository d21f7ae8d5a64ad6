package database

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

const (
	// An import holds importWorkerCount+1 tables of importedTableBytes in memory.
	importedTableBytes = 32 << 20
	importWorkerCount  = 4
)

// importedTable is being written until done receives the outcome.
type importedTable struct {
	path string
	done chan error
}

// tableImport writes consecutive ranges of records to tables in parallel, and ingests those in order.
type tableImport struct {
	*Database
	// batches, of sizeBytes together, are the records of the next table.
	batches   [][]keytree.Write
	sizeBytes int
	// writing is ordered oldest first.
	writing      []importedTable
	startedCount int
}

// Import replaces every record with those that produce passes to add, which keeps them. Their keys must
// ascend. It returns nil once they are durable. After an error or a crash the database has a prefix of them.
// No Write may run meanwhile.
func (d *Database) Import(ctx context.Context, produce func(add func([]keytree.Write) error) error) error {
	if err := d.Clear(ctx); err != nil {
		return err
	}
	d.isImporting.Store(true)
	defer d.isImporting.Store(false)
	running := &tableImport{Database: d}
	err := produce(running.addRecords)
	if err == nil {
		err = running.startTable()
	}
	for len(running.writing) > 0 {
		err = running.finishOldest(err)
	}
	return err
}

func (i *tableImport) addRecords(records []keytree.Write) error {
	i.writeMutex.Lock()
	for _, record := range records {
		if subject := parseSubject(record.Key); subject != nil {
			i.users.followWrite(subject, record.Value)
		}
		i.sizeBytes += len(record.Key) + len(record.Value)
	}
	i.writeMutex.Unlock()
	if i.batches = append(i.batches, records); i.sizeBytes < importedTableBytes {
		return nil
	}
	return i.startTable()
}

func (i *tableImport) startTable() error {
	if i.sizeBytes == 0 {
		return nil
	}
	if len(i.writing) == importWorkerCount {
		if err := i.finishOldest(nil); err != nil {
			return err
		}
	}
	// The paths are those of a flush, which is idle, so the next flush removes what a crash leaves.
	table, batches := importedTable{path: i.getPendingPath(i.startedCount % importWorkerCount), done: make(chan error, 1)}, i.batches
	if err := i.options.FS.Remove(table.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	i.writing, i.batches, i.sizeBytes = append(i.writing, table), nil, 0
	i.startedCount++
	go func() { table.done <- i.writeTable(table.path, slices.Values(slices.Concat(batches...))) }()
	return nil
}

// finishOldest ingests the oldest table, or removes it after failure or an error of its own.
func (i *tableImport) finishOldest(failure error) error {
	table := i.writing[0]
	i.writing = i.writing[1:]
	err := cmp.Or(failure, <-table.done)
	if err == nil {
		err = i.pool.runWrite(func() error { return i.pebble.Ingest(context.Background(), []string{table.path}) })
	}
	if err != nil {
		_ = i.options.FS.Remove(table.path) // This only frees space; the next attempt repeats it.
	}
	return err
}
