package client_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/harbornote/shredstore/client"
)

func TestTextThatIsNotUTF8IsNotSent(t *testing.T) {
	const latin1Text = "M\xfcller"
	cluster := newTestClient(t, client.Config{}, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was sent", r.URL.Path) }))
	for _, body := range []any{
		client.HoldsRequest{Users: []string{"halina"}, Reference: latin1Text},
		&client.CancellationsRequest{RequestReference: new(latin1Text)},
		client.BackupRequest{Prefix: latin1Text},
		client.BatchRequest{Operations: []client.BatchOperation{{Metadata: map[string]string{latin1Text: "a"}}}},
	} {
		if err := cluster.Call(t.Context(), client.Request{Method: http.MethodPost, Path: "holds", Body: body}, nil); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%T: error = %v, expected ErrInvalid", body, err)
		}
	}
}
