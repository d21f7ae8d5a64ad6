package keyservice

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	maxSnapshotChunkBytes = 64 << 20
	readAheadChunkCount   = 8
)

// snapshotStream writes a snapshot as length-prefixed chunks of state.Export.
type snapshotStream struct{ snapshot database.Snapshot }

func (s snapshotStream) Write(ctx context.Context, _ uint64, writer io.Writer) error {
	return state.Export(s.snapshot, func(chunk []byte) error {
		_, err := writer.Write(wire.AppendUvarint(nil, uint64(len(chunk))))
		if err == nil {
			_, err = writer.Write(chunk)
		}
		return cmp.Or(err, ctx.Err())
	})
}

func (s snapshotStream) Close() { s.snapshot.Close() }

func (m *machine) OpenSnapshot() (multiraft.Snapshot, uint64, error) {
	return snapshotStream{m.database.OpenSnapshot()}, m.getView().AppliedIndex, nil
}

func (m *machine) RestoreSnapshot(ctx context.Context, index uint64, reader io.Reader) error {
	m.logger.Info("restoring a key service snapshot", "index", index)
	if err := state.Import(ctx, m.database, readChunks(bufio.NewReader(reader))); err != nil {
		return fmt.Errorf("import key service snapshot: %w", err)
	}
	return m.loadState(ctx)
}

func readChunk(reader *bufio.Reader) ([]byte, error) {
	chunkBytes, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if chunkBytes > maxSnapshotChunkBytes {
		return nil, fmt.Errorf("chunk of %d bytes exceeds %d: %w", chunkBytes, maxSnapshotChunkBytes, wire.ErrInvalid)
	}
	chunk := make([]byte, chunkBytes)
	if _, err = io.ReadFull(reader, chunk); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return chunk, err
}

// readChunks yields the chunks of a snapshotStream, or an error that ends them. It reads on
// its own goroutine, so that the database and the network work at the same time.
func readChunks(reader *bufio.Reader) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		chunks, stopped := make(chan []byte, readAheadChunkCount), make(chan struct{})
		defer close(stopped)
		var readErr error
		go func() {
			defer close(chunks)
			for {
				var chunk []byte
				if chunk, readErr = readChunk(reader); readErr != nil {
					return
				}
				select {
				case chunks <- chunk:
				case <-stopped:
					return
				}
			}
		}()
		for chunk := range chunks {
			if !yield(chunk, nil) {
				return
			}
		}
		if !errors.Is(readErr, io.EOF) {
			yield(nil, readErr)
		}
	}
}
