package keyservice

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const maxSnapshotChunkBytes = 64 << 20

// snapshotStream writes a snapshot as length-prefixed chunks of state.Export.
type snapshotStream struct{ snapshot database.Snapshot }

func (s snapshotStream) Write(ctx context.Context, _ uint64, writer io.Writer) error {
	return state.Export(s.snapshot, func(chunk []byte) error {
		_, err := writer.Write(wire.AppendUvarint(nil, uint64(len(chunk))))
		if err == nil {
			_, err = writer.Write(chunk)
		}
		return errors.Join(err, ctx.Err())
	})
}

func (s snapshotStream) Close() { s.snapshot.Close() }

func (m *machine) OpenSnapshot() (multiraft.Snapshot, uint64, error) {
	return snapshotStream{m.database.OpenSnapshot()}, m.getView().AppliedIndex, nil
}

func (m *machine) RestoreSnapshot(ctx context.Context, index uint64, reader io.Reader) error {
	m.logger.Info("restoring a key service snapshot", "index", index)
	if err := m.database.Clear(ctx); err != nil {
		return err
	}
	if err := m.importChunks(bufio.NewReader(reader)); err != nil {
		return fmt.Errorf("import key service snapshot: %w", err)
	}
	if err := m.database.Flush(ctx); err != nil {
		return err
	}
	return m.loadState(ctx)
}

func (m *machine) importChunks(reader *bufio.Reader) error {
	var chunk []byte
	for {
		chunkBytes, err := binary.ReadUvarint(reader)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case chunkBytes > maxSnapshotChunkBytes:
			return fmt.Errorf("chunk of %d bytes exceeds %d: %w", chunkBytes, maxSnapshotChunkBytes, wire.ErrInvalid)
		}
		chunk = slices.Grow(chunk[:0], int(chunkBytes))[:chunkBytes]
		if _, err := io.ReadFull(reader, chunk); err != nil {
			return err
		}
		if err := state.ImportChunk(m.database, chunk); err != nil {
			return err
		}
	}
}
