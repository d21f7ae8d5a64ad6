package migration

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

func TestPlainCopySplitsLargeObjects(t *testing.T) {
	for content, expected := range map[string][]string{"": {":"}, "abcd": {":abcd"}, "abcdefgh": {"1:abcd", "2:efgh"}, "abcde": {"1:abcd", "2:e"}} {
		var writes []string
		var sums []byte
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, received *http.Request) {
			switch body, _ := io.ReadAll(received.Body); received.Method {
			case http.MethodGet:
				writer.Header().Set("ETag", `"opaque"`)
				_, _ = io.WriteString(writer, content)
			case http.MethodPost:
				const result = `<CompleteMultipartUploadResult><UploadId>1</UploadId><ETag>"%x-%d"</ETag></CompleteMultipartUploadResult>`
				fmt.Fprintf(writer, result, md5.Sum(sums), len(writes))
			case http.MethodPut:
				if sum := md5.Sum(body); received.Header.Get("Content-MD5") == base64.StdEncoding.EncodeToString(sum[:]) {
					writes = append(writes, received.URL.Query().Get("partNumber")+":"+string(body))
					sums = append(sums, sum[:]...)
				}
			}
		}))
		endpoint := url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
		object := location{&service{endpoints: []url.URL{endpoint}, signer: sigv4.NewSigner("id", "secret", "region"), client: server.Client()}, "bucket", "key"}
		err := copyWithPlainReads(t.Context(), object, object, listedObject{Size: int64(len(content))}, 4, nil)
		server.Close()
		if err != nil || !slices.Equal(writes, expected) {
			t.Errorf("%q: writes = %q, error = %v, expected %q", content, writes, err, expected)
		}
	}
}
