package idlist

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestDateFormsGiveTheirInstant(t *testing.T) {
	const endOfDay, morning = "2027-02-01T23:59:59.999Z", "2027-02-01T09:30:00Z"
	east := time.FixedZone("east", 3600)
	for _, test := range []struct {
		cell     string
		options  DateOptions
		expected string
	}{
		{"2027-02-01", DateOptions{}, endOfDay},
		{"2027/2/1", DateOptions{Order: DayFirst}, endOfDay},
		{"20270201", DateOptions{}, endOfDay},
		{"1 feb 2027", DateOptions{}, endOfDay},
		{"February 1, 2027", DateOptions{}, endOfDay},
		{"01/02/2027", DateOptions{Order: DayFirst}, endOfDay},
		{"2/1/2027", DateOptions{Order: MonthFirst}, endOfDay},
		{"13.02.2027", DateOptions{}, "2027-02-13T23:59:59.999Z"},
		{"02/02/2027", DateOptions{}, "2027-02-02T23:59:59.999Z"},
		{"2027-02-01", DateOptions{Location: east}, "2027-02-01T22:59:59.999Z"},
		{"2027-02-01T09:30:00Z", DateOptions{Location: east}, morning},
		{"2027-02-01 10:30:00.000123+01", DateOptions{}, morning},
		{"2027-02-01 09:30:00 UTC", DateOptions{}, morning},
		{"2027-02-01 04:30:00 -0500", DateOptions{}, morning},
		{"2027-02-01 10:30", DateOptions{Location: east}, morning},
		{"2/1/2027 9:30\u202fpm", DateOptions{Order: MonthFirst, Location: time.UTC}, "2027-02-01T21:30:00Z"},
	} {
		test.options.Column = "closed_at"
		row := test.cell + ";halina\n"
		list, err := Read(strings.NewReader("Closed At;user_id\n"+row+row), Options{Column: "user_id", Dates: test.options})
		expected, _ := time.Parse(time.RFC3339, test.expected)
		if err != nil || !slices.Equal(list.ClosedAtMillis, []int64{expected.UnixMilli()}) {
			t.Errorf("%q: times = %v, error = %v, expected %s", test.cell, list.ClosedAtMillis, err, test.expected)
		}
	}
}

func TestAmbiguousDateIsRefusedWithItsLine(t *testing.T) {
	const prefix = "user_id,closed\nmarek,13/01/2027\nhalina,"
	for _, test := range []struct {
		input           string
		order           DateOrder
		expectedMessage string
	}{
		{prefix + "01/02/2027\n", "", `line 3: the closure date "01/02/2027" could be 1 February or 2 January; pass --date-order`},
		{prefix + "01/13/2027\n", DayFirst, "line 3: the closure date \"01/13/2027\" is not a date with a four-digit year in the order dmy"},
		{prefix + "13/02/27\n", "", "four-digit year"},
		{prefix + "46419\n", "", "four-digit year"},
		{prefix + "2027-02-30\n", "", "four-digit year"},
		{prefix + "2027-02-01 09:30 CST\n", "", "four-digit year"},
		{prefix + "2027-02-01 09:30\n", "", "pass --time-zone"},
		{prefix + "1970-01-01\n", "", "missing date"},
		{prefix + "9999-12-31\n", "", "missing date"},
		{prefix + "\n", "", "line 3: the closure date in column 2 is empty"},
		{prefix + "2027-01-13\nmarek,2027-01-14\n", "", `line 4: "marek" is listed above`},
		{prefix + "2027-01-2", "", "line 3: the file ends in"},
		{"user_id,opened\nhalina,2027-01-13\n", "", `line 1: no column is named "closed"`},
		{"user_id,closed,Closed\nhalina,2027-01-13,2027-01-14\n", "", "more than one column"},
	} {
		_, err := Read(strings.NewReader(test.input), Options{Column: "user_id", Dates: DateOptions{Column: "closed", Order: test.order}})
		if err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%q: error = %v, expected %q", test.input, err, test.expectedMessage)
		}
	}
}

func TestOnlyADateWithoutATimeSpansItsDay(t *testing.T) {
	input := "id,closed\nu1,2027-01-04\nu2,2027-01-04T23:59:59.999Z\n"
	list, err := Read(strings.NewReader(input), Options{Column: "id", Dates: DateOptions{Column: "closed"}})
	if expected := []int32{86_399_999, 0}; err != nil || !slices.Equal(list.ClosureSpanMillis, expected) {
		t.Errorf("spans = %v, error = %v, expected %v", list.ClosureSpanMillis, err, expected)
	}
}
