package repository_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A new file system assigns the same inode numbers again.
func TestLaterDirectoryWithTheSameInodeIsACopy(t *testing.T) {
	const name = "identity-1/identity"
	files := testutil.RequireValue(repository.Open(t.TempDir()))
	testutil.RequireNoError(t, files.Put(t.Context(), name, []byte("content")))
	original := testutil.RequireValue(files.(repository.Fingerprinter).GetFingerprint(t.Context(), name))
	original.ChangeTime = fmt.Sprint(time.Now().Add(-time.Hour).UnixNano())
	if isOriginal, err := files.(repository.Fingerprinter).MatchFingerprint(t.Context(), name, original); isOriginal || err != nil {
		t.Errorf("MatchFingerprint = %t, %v, expected false", isOriginal, err)
	}
}
