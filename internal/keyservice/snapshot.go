package keyservice

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const maxSnapshotChunkBytes = 64 << 20

// chunkHandler receives a chunk that is valid only during the call.
type chunkHandler = func(chunk []byte) error

// pipeChunks runs consume on its own goroutine, so that the database and the network
// work at the same time.
func pipeChunks(ctx context.Context, produce func(emit chunkHandler) error, consume chunkHandler) error {
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan []byte, 1)
	group.Go(func() error {
		defer close(chunks)
		return produce(func(chunk []byte) error {
			select {
			case chunks <- slices.Clone(chunk):
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	group.Go(func() error {
		for chunk := range chunks {
			if err := consume(chunk); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// snapshotStream writes a snapshot as length-prefixed chunks of state.Export.
type snapshotStream struct{ snapshot database.Snapshot }

func (s snapshotStream) Write(ctx context.Context, _ uint64, writer io.Writer) error {
	exportChunks := func(emit chunkHandler) error { return state.Export(s.snapshot, emit) }
	return pipeChunks(ctx, exportChunks, func(chunk []byte) error {
		_, err := writer.Write(wire.AppendUvarint(nil, uint64(len(chunk))))
		if err == nil {
			_, err = writer.Write(chunk)
		}
		return err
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
	receiveChunks := func(emit chunkHandler) error { return readChunks(bufio.NewReader(reader), emit) }
	importChunk := func(chunk []byte) error { return state.ImportChunk(m.database, chunk) }
	if err := pipeChunks(ctx, receiveChunks, importChunk); err != nil {
		return fmt.Errorf("import key service snapshot: %w", err)
	}
	if err := m.database.Flush(ctx); err != nil {
		return err
	}
	return m.loadState(ctx)
}

func readChunks(reader *bufio.Reader, emit chunkHandler) error {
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
		if err := emit(chunk); err != nil {
			return err
		}
	}
}
