package sigv4

import (
	"testing"
	"time"
)

func TestParseTimestampMatchesTimeParse(t *testing.T) {
	compare := func(text string) {
		expected, expectedErr := time.Parse(timeLayout, text)
		if actual, err := parseTimestamp(text); actual != expected || (err == nil) != (expectedErr == nil) {
			t.Fatalf("parseTimestamp(%q) = %v, %v; expected %v, %v", text, actual, err, expected, expectedErr)
		}
	}
	for _, valid := range []string{"20240229T235959Z", "20270131T000000Z", "00001201T191919Z", "20270110T032000.5Z"} {
		for index := range len(valid) {
			compare(valid[:index])
			for character := range 256 {
				compare(valid[:index] + string([]byte{byte(character)}) + valid[index+1:])
			}
		}
	}
}
