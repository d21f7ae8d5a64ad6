package s3api

import (
	"net/http"
	"testing"
	"time"
)

func TestAppendHTTPTimeMatchesFormat(t *testing.T) {
	const step = 11*24*time.Hour + time.Hour + time.Minute + time.Second
	for value := time.Unix(0, 0).UTC(); value.Year() < 2200; value = value.Add(step) {
		if actual, expected := string(appendHTTPTime(nil, value)), value.Format(http.TimeFormat); actual != expected {
			t.Fatalf("appendHTTPTime = %q, expected %q", actual, expected)
		}
	}
}
