package repository

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// stubTransport answers requests without a connection or a name lookup.
type stubTransport http.HandlerFunc

func (s stubTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s(recorder, request)
	return recorder.Result(), nil
}

func TestRequestsGoToTheConfiguredHost(t *testing.T) {
	for _, host := range []string{
		"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com", "s3-fips.us-east-2.amazonaws.com",
		"bucket.vpce-0a1b-2c3d.s3.eu-west-1.vpce.amazonaws.com", "s3.xx-future-1.amazonaws.com", "s3.dualstack.xx-future-1.amazonaws.com",
	} {
		var hosts []string
		files := openWithTransport(t, "s3://backups?endpoint=https://"+host, stubTransport(func(writer http.ResponseWriter, request *http.Request) {
			if hosts = append(hosts, request.URL.Host); request.Method == http.MethodGet {
				_, _ = writer.Write([]byte("<ListBucketResult/>"))
			}
		}))
		testutil.RequireNoError(t, files.Delete(t.Context(), "file"))
		testutil.RequireValue(files.List(t.Context(), ""))
		if expected := []string{"backups." + host, "backups." + host}; !slices.Equal(hosts, expected) {
			t.Errorf("hosts = %v, expected %v", hosts, expected)
		}
	}
}

func TestRedirectOfTheGlobalEndpointSelectsTheRegion(t *testing.T) {
	files := openWithTransport(t, "s3://backups?endpoint=https://s3.amazonaws.com", stubTransport(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Host {
		case "backups.s3.eu-west-1.amazonaws.com":
		case "backups.s3.amazonaws.com":
			writer.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
			http.Redirect(writer, request, "https://other.invalid/", http.StatusTemporaryRedirect)
		default:
			t.Errorf("a request went to %s", request.URL.Host)
		}
	}))
	testutil.RequireNoError(t, files.Put(t.Context(), "file", []byte("content")))
}

func TestListingThatCannotEndFails(t *testing.T) {
	for _, token := range []string{"", "same"} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			files := openWithTransport(t, "s3://backups?region=test&endpoint=http://127.0.0.1", stubTransport(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write([]byte("<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>" + token +
					"</NextContinuationToken></ListBucketResult>"))
			}))
			if _, err := files.List(t.Context(), ""); ClassifyError(err) != ClassUnavailable {
				t.Errorf("token %q: error = %v, expected the class of an unavailable repository", token, err)
			}
		})
	}
}

func TestNewLocationHasNoIgnoredPart(t *testing.T) {
	for location, expected := range map[string]error{
		"/mnt/backups": nil,
		"s3://bucket/prefix?endpoint=https://host:9000/&region=eu": nil,
		"s3://bucket?endpoint=https://host/storage":                wire.ErrInvalid,
		"s3://bucket?endpoint=https://user:secret@host":            wire.ErrInvalid,
		"s3://bucket?endpoint=https://host?region=eu":              wire.ErrInvalid,
		"s3://bucket?endpoint=https://host&regoin=eu":              wire.ErrInvalid,
		"s3://bucket?endpoint=https://host&endpoint=https://other": wire.ErrInvalid,
		"s3://bucket?endpoint=https://host#eu":                     wire.ErrInvalid,
	} {
		t.Run(location, func(t *testing.T) { testutil.RequireError(t, CheckNewLocation(location), expected) })
	}
}
