package s3xml

import (
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
)

func TestTimesOfOneDocumentKeepTheirOwnDates(t *testing.T) {
	var response httpserver.Response
	var expected strings.Builder
	writer, midnight := Start(&response, "Times", ""), time.Date(2028, 3, 1, 0, 0, 0, 0, time.UTC)
	for _, value := range []time.Time{midnight, midnight.Add(time.Hour), midnight.Add(-time.Second), midnight, time.Unix(0, 0), time.Unix(-1, 0), {}} {
		writer.AddTime("T", value.In(time.FixedZone("east", 7200)))
		expected.WriteString(value.UTC().Format("<T>2006-01-02T15:04:05.000Z</T>"))
	}
	if writer.Finish(); !strings.Contains(string(response.Body), expected.String()) {
		t.Errorf("document = %s, expected it to contain %s", response.Body, &expected)
	}
}
