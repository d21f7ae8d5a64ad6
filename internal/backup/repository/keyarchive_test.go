package repository_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKeyArchivePrefersItsOwnCredentials(t *testing.T) {
	authorizations := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	t.Setenv(repository.AccessKeyVariable, "backup")
	t.Setenv(repository.SecretKeyVariable, "secret")
	for archiveKey, expected := range map[string]string{"": "Credential=backup/", "archive": "Credential=archive/"} {
		t.Setenv(repository.ArchiveAccessKeyVariable, archiveKey)
		t.Setenv(repository.ArchiveSecretKeyVariable, archiveKey)
		files := testutil.RequireValue(repository.OpenKeyArchive("s3://keys?region=local&endpoint="+server.URL, wire.ClusterID{}))
		testutil.RequireNoError(t, files.Delete(t.Context(), "name"))
		if actual := <-authorizations; !strings.Contains(actual, expected) {
			t.Errorf("Authorization = %q, expected %q", actual, expected)
		}
	}
}
