package receiptlog_test

import (
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog"
	"github.com/harbornote/shredstore/receipt"
)

// computeTreeHash is the recursive definition of RFC 6962, section 2.1.
func computeTreeHash(entries []receipt.Entry) tlog.Hash {
	switch len(entries) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return tlog.RecordHash(entries[0].AppendTo(nil))
	}
	split := 1 << (bits.Len(uint(len(entries)-1)) - 1)
	return tlog.NodeHash(computeTreeHash(entries[:split]), computeTreeHash(entries[split:]))
}

func openLog(t *testing.T, store kvtest.Store, size int) *receiptlog.Log {
	t.Helper()
	log, err := receiptlog.Open(store, uint64(size))
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func checkAllProofs(t *testing.T, log *receiptlog.Log, entries []receipt.Entry) {
	t.Helper()
	for size := 1; size <= len(entries); size++ {
		rootHash := computeTreeHash(entries[:size])
		for index, entry := range entries[:size] {
			hashes, err := log.Prove(uint64(index), uint64(size))
			var proof tlog.RecordProof
			for _, hash := range hashes {
				proof = append(proof, tlog.Hash(hash))
			}
			if err := errors.Join(err, tlog.CheckRecord(proof, int64(size), rootHash, int64(index), tlog.Hash(entry.LeafHash()))); err != nil {
				t.Fatalf("entry %d at size %d: %v", index, size, err)
			}
		}
	}
}

func TestLogMatchesReferenceAcrossRestarts(t *testing.T) {
	for _, restartInterval := range []int{1, 7, 1000} {
		store := kvtest.NewStore(t)
		var log *receiptlog.Log
		var entries []receipt.Entry
		for size := range 70 {
			if size%restartInterval == 0 {
				log = openLog(t, store, size)
			}
			if log.RootHash() != receipt.Hash(computeTreeHash(entries)) {
				t.Fatalf("restartInterval %d: root hash differs at size %d", restartInterval, size)
			}
			entries = append(entries, receipt.Entry{Kind: receipt.KindRequest, RequestedAtMillis: int64(size), Existed: size%2 == 0})
			key, value := log.Append(entries[size])
			if err := store.Write([]keytree.Write{{Key: key, Value: value}}); err != nil {
				t.Fatal(err)
			}
		}
		checkAllProofs(t, log, entries)
		if actual, err := log.ReadEntries(3, 60); err != nil || !slices.Equal(actual, entries[3:63]) {
			t.Errorf("ReadEntries(3, 60) = %v, %v", actual, err)
		}
		if _, err := log.ReadEntries(60, 11); !errors.Is(err, wire.ErrNotFound) {
			t.Errorf("ReadEntries past the end: error = %v, expected ErrNotFound", err)
		}
	}
}

func TestOpenRejectsMissingRecords(t *testing.T) {
	if _, err := receiptlog.Open(kvtest.NewStore(t), 3); !errors.Is(err, wire.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
}
