//go:build !race

package userdata_test

import (
	"bytes"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/gateway/userdata/userdatatest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestNoteAllocatesLittleMoreThanItsCipher(t *testing.T) {
	// The standard library allocates two key schedules, and package keymem their owner.
	const cipherAllocationCount = 3
	store, body := userdatatest.NewStore(t), bytes.Repeat([]byte{1}, 1024)
	headers := []envelope.Field{{Name: "content-type", Value: "text/plain"}}
	var stored, ciphertext storageapi.Record
	requireAllocations := func(name string, maxCount float64, operation func(r *userdata.Request, note *userdata.Record) error) {
		note := new(userdata.Record)
		count := testing.AllocsPerRun(200, func() {
			testutil.RequireNoError(t, store.RunForUser(t.Context(), "halina", func(r *userdata.Request) (err error) {
				if note.Key.Object, err = r.DeriveObjectID("notes/1"); err != nil {
					return err
				}
				r.Transaction.Begin(r.KeyHandle.StorageID(), r.GetBucketFlags())
				return operation(r, note)
			}))
		})
		if count > maxCount {
			t.Errorf("%s: %v allocations, expected at most %v", name, count, maxCount)
		}
	}
	copyRecord := func(to *storageapi.Record, key, meta, value []byte) {
		to.Key, to.Meta, to.Value = append(to.Key[:0], key...), append(to.Meta[:0], meta...), append(to.Value[:0], value...)
	}
	requireAllocations("write", cipherAllocationCount, func(r *userdata.Request, note *userdata.Record) error {
		note.Name, note.ETag, note.Headers, note.Inline = "notes/1", "0123456789abcdef0123456789abcdef", headers, body
		err := r.PutRecord(note)
		written := &r.Transaction.Commit.Mutations[0]
		copyRecord(&ciphertext, written.Key, written.Meta, written.Value)
		return err
	})
	// A read also allocates the ETag and the slice of headers.
	requireAllocations("read", cipherAllocationCount+2, func(r *userdata.Request, note *userdata.Record) error {
		copyRecord(&stored, ciphertext.Key, ciphertext.Meta, ciphertext.Value)
		return r.DecryptRecord(&stored, note)
	})
	requireAllocations("deletion", 0, func(r *userdata.Request, note *userdata.Record) error {
		r.Transaction.DeleteRecord(note.Key)
		return nil
	})
}
