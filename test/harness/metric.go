package harness

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
)

// ReadMetric returns the value of a series that the node exports, such as `name` or `name{label="value"}`.
func (n *Node) ReadMetric(series string) float64 {
	n.t.Helper()
	return FetchMetric(n.t, http.DefaultClient, n.MetricsURL, series)
}

// FetchMetric is ReadMetric for the node whose metrics listener is at baseURL.
func FetchMetric(t testing.TB, client *http.Client, baseURL, series string) float64 {
	t.Helper()
	response, err := client.Get(baseURL + "/metrics")
	RequireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	RequireNoError(t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(text)
	if match == nil {
		t.Fatalf("%s does not export %s", baseURL, series)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	RequireNoError(t, err)
	return value
}
