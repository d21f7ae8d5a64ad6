package migration

import (
	"maps"
	"strings"
	"testing"
)

func TestUserMapAsSpreadsheetsSaveIt(t *testing.T) {
	expected := map[string]string{"Halina@example.test": "u1", "a,b": "u2"}
	for _, text := range []string{
		"source,user\nHalina@example.test,u1\n\"a,b\",u2",
		"\ufeff\"Source\";\"User\"\r\n\r\nHalina@example.test; u1\r\n;\r\na,b;u2\r\n",
		"source\tuser\nHalina@example.test\tu1\na,b\tu2\na,b\tu2\n",
	} {
		if actual, err := ReadUserMap(strings.NewReader(text)); err != nil || !maps.Equal(actual, expected) {
			t.Errorf("ReadUserMap(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "a,u1\n", "user,source\nu1,a\n", "source,user\na,U1\n", "source,user\na,u1\na,u2\n", "source,user\na\n", "source,user\na ,u1\n"} {
		if actual, err := ReadUserMap(strings.NewReader(text)); err == nil {
			t.Errorf("ReadUserMap(%q) = %v, expected an error", text, actual)
		}
	}
}

func TestQuotedSourceNameKeepsItsSpaces(t *testing.T) {
	expected := map[string]string{"a" + " ": "u1", "a": "u2"}
	if actual, err := ReadUserMap(strings.NewReader("source,user\n\n\"a \",u1\na,u2\n")); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("map = %q, error = %v, expected %q", actual, err, expected)
	}
}
