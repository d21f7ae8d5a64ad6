package storageapi

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func newFullCommand() Command {
	key := []byte("0123456789abcdef")
	return Command{
		Kind: CommandCommit,
		Commit: Commit{
			User: wire.StorageID{1}, ConfigRevision: 2, NewConfig: []byte("config"),
			Conditions: []Condition{{Key: key, Revision: AnyRevision}, {Key: key[:3], Prefix: true}},
			Mutations: []Mutation{{Key: key, Meta: []byte("meta"), Value: []byte("value"), Expiry: Expiry{At: 3, MarkerAt: 2, ChangedAtMillis: 1, Source: SourceBucketRules}, Blobs: []BlobRef{
				{ID: BlobID{4}, ChunkCount: 5, Handle: 6},
				{ID: BlobID{4}, ChunkCount: 5, Upload: blobapi.UploadID{6}, Extents: []blobapi.Extent{{Volume: 7, ChunkCount: 2}, {Volume: 8, ChunkCount: 3}}},
			}}},
		},
		FinishedUploads: []UploadDescription{
			{Handle: 6, HolderSets: [][]wire.ReplicaID{{7, 8}, {8, 9}}},
			{ID: blobapi.UploadID{6}, Volumes: []blobapi.VolumeID{7, 8, 9}},
		},
	}
}

func TestBatchRoundTrip(t *testing.T) {
	header, command := BatchHeader{Partition: 1, Session: 2, Sequence: 3, SeenIndex: 4}, newFullCommand()
	batch := command.Append(header.Append(nil))
	command.PayloadOffsets = []int{bytes.Index(batch, []byte("metavalue"))}
	var decoder BatchDecoder
	if decoder.Reset(batch); !decoder.Next() || decoder.Header != header || !reflect.DeepEqual(decoder.Command, command) {
		t.Fatalf("decoded %+v and %+v, error = %v, expected %+v", decoder.Header, decoder.Command, decoder.Err(), command)
	}
	for length := range batch {
		if decoder.Reset(batch[:length]); decoder.Next() || (decoder.Err() == nil) != (length == BatchHeaderBytes) {
			t.Fatalf("batch truncated to %d bytes: error = %v", length, decoder.Err())
		}
	}
}

func FuzzBatchDecoder(f *testing.F) {
	for _, command := range []Command{newFullCommand(), {Kind: CommandFence}, {Kind: CommandAbortUpload, Argument: 1}} {
		f.Add(command.Append(BatchHeader{}.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		var decoder BatchDecoder
		for decoder.Reset(batch); decoder.Next(); {
			for index, mutation := range decoder.Command.Mutations {
				payload := batch[decoder.Command.PayloadOffsets[index]:]
				if !bytes.HasPrefix(payload, mutation.Meta) || !bytes.HasPrefix(payload[len(mutation.Meta):], mutation.Value) {
					t.Fatalf("payload offset %d of %+v is wrong", index, decoder.Command)
				}
			}
		}
	})
}

func FuzzMessageDecoders(f *testing.F) {
	f.Add((&GetReply{Record: Record{Key: []byte("key"), Blobs: []BlobRef{{}}}}).Append(nil))
	f.Add((&Scan{Prefix: []byte("prefix")}).Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		DecodeGetReply(wire.NewDecoder(message))
		DecodeGetRequest(wire.NewDecoder(message))
		DecodeChunkRequest(wire.NewDecoder(message))
		_, _ = DecodeScanResult(PartitionPosition{}, message)
		if limit := DecodeScan(wire.NewDecoder(message)).Limit; limit < 1 || limit > MaxScanRecords {
			t.Fatalf("scan limit = %d", limit)
		}
	})
}
