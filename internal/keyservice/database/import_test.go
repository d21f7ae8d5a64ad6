package database

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestImportKeepsAPrefixAfterAFailureAndEverythingOtherwise(t *testing.T) {
	const recordCount, recordsPerTable = 4 * (importWorkerCount + 2), 4
	directory, value, errInterrupted := t.TempDir(), make([]byte, importedTableBytes/recordsPerTable), errors.New("interrupted")
	encodeIndex := func(index uint32) []byte { return binary.BigEndian.AppendUint32([]byte{9}, index) }
	user := keytree.Write{Key: append([]byte{keytree.UserRecordPrefix}, make([]byte, 32)...), Value: bytes.Repeat([]byte{1}, len(keytree.UserEntry{}.Wrapped))}
	for _, failure := range []error{errInterrupted, nil} {
		opened := openDatabase(t, directory)
		testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: encodeIndex(recordCount), Value: []byte("replaced")}}))
		err := opened.Import(t.Context(), func(add func([]keytree.Write) error) error {
			testutil.RequireNoError(t, add([]keytree.Write{user}))
			for index := range uint32(recordCount) {
				testutil.RequireNoError(t, add([]keytree.Write{{Key: encodeIndex(index), Value: value}}))
			}
			return failure
		})
		if cached, _, _ := opened.Get(nil, user.Key); !errors.Is(err, failure) || !bytes.Equal(cached, user.Value) {
			t.Fatalf("Import = %v with the user's value %x, expected %v and %x", err, cached, failure, user.Value)
		}
		testutil.RequireNoError(t, opened.Close())
		opened = openDatabase(t, directory)
		var count uint32
		testutil.RequireNoError(t, opened.Scan([]byte{9}, []byte{10}, func(key, _ []byte) error {
			if !bytes.Equal(key, encodeIndex(count)) {
				t.Errorf("record %d has key %x", count, key)
			}
			count++
			return nil
		}))
		if (count == recordCount) != (failure == nil) {
			t.Errorf("%d of %d records remain after an import that returned %v", count, recordCount, failure)
		}
		testutil.RequireNoError(t, opened.Close())
	}
}
