package harness

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
)

// ReadMetric returns the value of a series that the node exports, such as `name` or `name{label="value"}`.
func (n *Node) ReadMetric(series string) float64 {
	n.t.Helper()
	response, err := http.Get(n.MetricsURL + "/metrics")
	RequireNoError(n.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	RequireNoError(n.t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(text)
	if match == nil {
		n.t.Fatalf("node %s does not export %s", n.Name, series)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	RequireNoError(n.t, err)
	return value
}
