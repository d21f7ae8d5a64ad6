package export

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// newRecord returns a record whose only chunk is its value, or a deletion.
func newRecord(user, key byte, value string) Item {
	record := storageapi.Record{Key: bytes.Repeat([]byte{key}, storageapi.ObjectIDBytes), Value: []byte(value), Deleted: value == ""}
	if !record.Deleted {
		record.Blobs = []storageapi.BlobRef{{ChunkCount: 1}}
	}
	return Item{Kind: KindRecord, User: wire.StorageID{user}, Record: record}
}

func encodeStream(t testing.TB, header Header, items ...Item) []byte {
	var stream bytes.Buffer
	writer, err := NewWriter(&stream, header)
	for _, item := range items {
		if err = errors.Join(err, writer.WriteItem(&item)); item.CountChunks() > 0 {
			err = errors.Join(err, writer.WriteChunk(item.Record.Value))
		}
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatalf("encode stream: %v", err)
	}
	return stream.Bytes()
}

// mergeStreams returns the merged chain as a stream with an empty header.
func mergeStreams(streams ...[]byte) ([]byte, error) {
	chain := make([]*Reader, len(streams))
	for index, stream := range streams {
		var err error
		if chain[index], err = NewReader(bytes.NewReader(stream)); err != nil {
			return nil, err
		}
	}
	source, err := Merge(chain...)
	if err != nil {
		return nil, err
	}
	var merged bytes.Buffer
	writer, err := NewWriter(&merged, Header{})
	err = errors.Join(err, copyItems(writer, source), writer.Close())
	return merged.Bytes(), err
}

func TestMergeKeepsTheNewestLiveVersion(t *testing.T) {
	config, fence := Item{Kind: KindConfig, User: wire.StorageID{2}}, Item{Kind: KindFence, User: wire.StorageID{2}}
	merged, err := mergeStreams(
		encodeStream(t, Header{Index: 5}, newRecord(9, 9, "before the full stream")),
		encodeStream(t, Header{Index: 10}, config, newRecord(1, 1, "kept"), newRecord(1, 2, "old"), newRecord(1, 3, "old"), newRecord(2, 1, "fenced")),
		encodeStream(t, Header{SinceIndex: 10, Index: 20}, newRecord(1, 2, ""), newRecord(1, 3, "")),
		encodeStream(t, Header{SinceIndex: 20, Index: 30}, fence, newRecord(1, 2, "new"), newRecord(3, 1, "added")),
	)
	expected := encodeStream(t, Header{}, fence, newRecord(1, 1, "kept"), newRecord(1, 2, "new"), newRecord(3, 1, "added"))
	if err != nil || !bytes.Equal(merged, expected) {
		t.Fatalf("merged = %q, error = %v, expected %q", merged, err, expected)
	}
}

func TestMergeRefusesABrokenChain(t *testing.T) {
	for _, next := range []Header{{SinceIndex: 11, Index: 20}, {Partition: 1, SinceIndex: 10, Index: 20}} {
		if _, err := mergeStreams(encodeStream(t, Header{Index: 10}), encodeStream(t, next)); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("header %+v: error = %v, expected ErrInvalid", next, err)
		}
	}
}

func TestReaderDetectsDamage(t *testing.T) {
	stream := encodeStream(t, Header{Index: 1}, newRecord(1, 1, "first"), newRecord(1, 2, "second"))
	damaged := map[string][]byte{"unsorted": encodeStream(t, Header{}, newRecord(1, 2, "a"), newRecord(1, 1, "b"))}
	for offset := range stream {
		flipped := slices.Clone(stream)
		flipped[offset] ^= 1
		damaged[fmt.Sprint("flipped at ", offset)], damaged[fmt.Sprint("truncated at ", offset)] = flipped, stream[:offset]
	}
	for name, stream := range damaged {
		if _, err := mergeStreams(stream); !errors.Is(err, wire.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ErrCorrupt", name, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	item := newRecord(1, 1, "value")
	f.Add(encodeStream(f, Header{}, item))
	f.Add(item.encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeHeader(data)
		_, _ = decodeItem(KindRecord, data)
		if _, err := mergeStreams(data); err != nil && !errors.Is(err, wire.ErrCorrupt) && !errors.Is(err, wire.ErrInvalid) {
			t.Fatalf("error %v has no class", err)
		}
	})
}

// copyItems writes every item and chunk of source to writer.
func copyItems(writer *Writer, source Source) error {
	return VisitItems(source, func(item *Item) error {
		if err := writer.WriteItem(item); err != nil {
			return err
		}
		for range item.CountChunks() {
			chunk, err := source.ReadChunk()
			if err != nil {
				return err
			}
			if err := writer.WriteChunk(chunk); err != nil {
				return err
			}
		}
		return nil
	})
}
