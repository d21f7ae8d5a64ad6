package idlist

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/harbornote/shredstore/client"
)

func TestExportVariantsGiveSameList(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("halina1\r\n007\r\n")
	for name, test := range map[string]struct{ input, column string }{
		"plain":                {"halina1\n007\n", ""},
		"BOM and CRLF":         {"\ufeffhalina1\r\n007\r\n", ""},
		"no final line break":  {"user_id,note\nhalina1,x\n007,y", "user_id"},
		"CR":                   {"halina1\r007\r", ""},
		"UTF-16":               {utf16, ""},
		"blank rows":           {"\n halina1\u00a0\n \t\n\n007\t\n\n", ""},
		"comment":              {"# closed in May\nhalina1\n007\n", ""},
		"duplicates":           {"halina1\n007\nhalina1\n", ""},
		"quotes, empty cells":  {"\"halina1\";;\n;;\n\"007\";;\n", ""},
		"title and caption":    {"Closed accounts 2030\n\nUser ID\nhalina1\n007\n", ""},
		"named single column":  {"user_id\nhalina1\n007\n", "user_id"},
		"commas":               {"name, User ID\n\"Nowak H\nK\", halina1\nBond,007\n", "user_id"},
		"semicolons":           {"sep=;\nname;user_id\nNowak, H;halina1\nBond;007\n", "user_id"},
		"tabs and title":       {"Export\t\n\t\nname\tuser_id\n\thalina1\nBond\t007\n", "user_id"},
		"concatenated":         {"a|user_id\n1|halina1\na|user_id\n2|007\n", "user_id"},
		"numeric columns":      {"halina1,100\n007,200\n", "1"},
		"separator line":       {"sep=;\n1;halina1\n2;007\n", "2"},
		"commented row":        {"day,user_id\n1,halina1\n# 2,marek\n3,007\n", "user_id"},
		"comment, no header":   {"# a;b\n1,halina1\n # 2,marek\n3,007\n", "2"},
		"header starts with #": {"#,user_id\n1,halina1\n2,007\n", "user_id"},
		"commented header":     {"# day,user_id\n1,halina1\n2,007\n", "user_id"},
		"numbered column":      {"1,halina1\n2,007\n", "2"},
	} {
		list, err := Read(strings.NewReader(test.input), Options{Column: test.column})
		if err != nil || !slices.Equal(list.UserIDs, []string{"halina1", "007"}) {
			t.Errorf("%s: IDs = %q, error = %v", name, list.UserIDs, err)
		}
	}
}

func TestAmbiguousInputIsRefusedWithItsLine(t *testing.T) {
	for _, test := range []struct{ input, column, expectedMessage string }{
		{"\n \n", "", "no user ID"},
		{"user_id\n", "user_id", "no user ID"},
		{"\nuser_id\nhalina\n", "", `line 2: "user_id" could be a header`},
		{"closed_accounts\nhalina\n", "", "line 1: \"closed_accounts\" could be a header"},
		{"name,id\nx,halina\n", "2", `line 1: "id" could be a header`},
		{"id\nhalina\nid\n", "id", `line 3: "id" could be a repeated header`},
		{"halina\nid\nmarek\n", "id", `line 1: "halina" precedes the header`},
		{"Halina\nmarek\n", "", `line 1: "Halina": user ID contains 'H'`},
		{"halina marek\n", "", "line 1: \"halina marek\": user ID contains ' '"},
		{"halina\r\n\r\n#N/A\r\n", "", `line 3: "#N/A"`},
		{"halina\n-x\n", "", "line 2: \"-x\": user ID starts with"},
		{strings.Repeat("a", 64), "", "has 64 characters"},
		{"halina\n1234.0\n", "", "line 2: \"1234.0\" could be a total, a missing value or a reformatted number"},
		{"halina\nnull\n", "", `line 2: "null" could be`},
		{"halina\nmarek;olga\n", "", "line 2: found 2 columns separated by ';'"},
		{"a;b\n1;2\n", "id", `line 1: no column is named "id"; the first row is "a, b"`},
		{"id,ID\n1,2\n", "id", "line 1: more than one column"},
		{"name,id\nnowak,h,halina\n", "id", "line 2: found 3 columns, but line 1 has 2"},
		{"name,id,note\nnowak,h,halina,\n", "id", "line 2: found 4 columns, but line 1 has 3"},
		{"name,id,plan\nhalina,free\n", "id", "line 2: found 2 columns"},
		{"name;id\na,b;halina\nmarek;\n", "id", "line 3: column 2 is empty"},
		{"id,note\nhalina,\"open\nmarek,x\n", "id", "line 2: extraneous or missing"},
		{"user_id,closed_at,reason\n4811907,2027-01-02,request\n4812", "user_id", "line 3: found 1 columns, but line 1 has 3"},
		{"user_id,closed_at\n4811907,2027-01-02\n17\n", "user_id", "line 3: found 1 columns"},
		{"closed_at,user_id\n2027-01-02,4811907\n2027-01-03,4812", "user_id", "line 3: the file ends in \"4812\" without a line break"},
		{"annabel\nanna", "", "could be truncated"},
		{"user_id,note\n4811907,x\n4812001,y\n2,\n", "user_id", `line 4: "2" could be the number of rows`},
		{"user_id\n4811907\n4812001\n3\n", "user_id", `line 4: "3" could be the number of rows`},
		{"2\n4811907\n4812001\n", "", `line 1: "2" could be the number of rows`},
		{"user_id,ticket_id\n4811907,501\nticket_id,user_id\n503,4812001\n", "user_id", "line 3: a second header"},
		{"user_id,ticket\n4811907,501\nticket,account\n503,4812001\n", "user_id", `line 3: "ticket" could be a repeated header`},
		{"user_id,note\n11,\"tall\n12,x\n13,y\"\n", "user_id", "line 2: the quotes of column 2 enclose line breaks"},
		{"note;user_id\n\"a;11\nb\";12\n", "user_id", "line 2: the quotes of column 1"},
		{"halina\nname,user_id\nx,marek\n", "user_id", `line 1: "halina" precedes the header`},
		{"481,190,700\n481,195,500\n", "", "could be one number"},
		{"481,190,700\n481,195,500\n", "1", `line 1: "481,190,700" could be one number`},
		{"481,190,700\n481,195,500\n", "3", "could be one number"},
		{"User ID\n48,11,907,2027-01-02\n48,12,001,2027-01-03\n", "1", "line 2"},
		{"4,81E+08\n5,12E+08\n", "1", "could be one number"},
		{"PK\x03\x04\x14\x00", "user_id", "export it as CSV"},
		{"x;a;y,b\n", "2", "line 1: both ';' and ',' could be the separator"},
		{"481,190\t2027-01-04\n482,377\t2027-01-05\n", "1", "line 1: both ',' and '\\t'"},
		{"4,81E+08;2027-01-04\n", "1", "line 1: both ',' and ';'"},
		{"2027-01-04\t481,190\n", "2", "line 1: both"},
		{"User ID\tClosed accounts\n481,190\tx\n", "1", "line 2: both"},
		{"sep=;\n4,81E+08;2027-01-04\n", "1", `line 2: "4,81E+08"`},
		{"closed_at,user_id\n2027-01-04,halina\n#2027-01-04,marek\n", "user_id", "line 3: the row starts with"},
		{"note,user_id\n\"# 1\",marek\n", "user_id", "line 2: the row starts with"},
		{"1,halina\n// 2,marek\n", "2", "line 2: the row starts with"},
		{"# day,user_id,manager\n1,halina,olga\n# day,manager,user_id\n2,olga,marek\n", "user_id", "line 3: a second header"},
		{"day,user_id\n1,halina\n# a,\"b\nmarek\n\",c,d\n", "user_id", "line 3: the quotes of"},
		{"a\tb\tuser_id\n\t# 4711\tMarek\n", "user_id", `line 2: "Marek"`},
		{"1,halina\n--2,marek\n", "2", "line 2: the row starts with"},
		{"owner\nhalina\n", "", `line 1: "owner" could be a header`},
		{"konto\n730112\n", "", `line 1: "konto" is the only ID without a digit`},
		{"konto\n730112\nkonto\n730245\n", "", `line 1: "konto" is the only ID without a digit`},
		{"konto\n730112\n730245\n", "", `line 1: "konto" is the only ID without a digit`},
	} {
		list, err := Read(strings.NewReader(test.input), Options{Column: test.column})
		if err == nil || !strings.Contains(err.Error(), test.expectedMessage) || list.UserIDs != nil {
			t.Errorf("%q: IDs = %q, error = %v, expected %q", test.input, list.UserIDs, err, test.expectedMessage)
		}
	}
}

func TestLiteralAcceptsExportArtifacts(t *testing.T) {
	expected := []string{"null", "user_id", "1.0", "3"}
	list, err := Read(strings.NewReader(strings.Join(expected, "\n")), Options{Literal: true})
	if err != nil || !slices.Equal(list.UserIDs, expected) {
		t.Errorf("IDs = %q, error = %v", list.UserIDs, err)
	}
}

func TestLiteralAcceptsNeitherHeadersNorDigitGroups(t *testing.T) {
	for input, column := range map[string]string{
		"user_id\nnull\n": "", "name,id\nx,null\n": "2", "user_id\nnull\nuser_id\nhalina\n": "user_id", "481,190\n481,195\n": "1",
	} {
		if list, err := Read(strings.NewReader(input), Options{Column: column, Literal: true}); err == nil {
			t.Errorf("%q: IDs = %q, expected an error", input, list.UserIDs)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("Title\nname;id\n\"a;b\";halina\n", "id")
	f.Add("halina\r\n", "")
	f.Fuzz(func(t *testing.T, input, column string) {
		list, _ := Read(strings.NewReader(input), Options{Column: column})
		for _, userID := range list.UserIDs {
			if err := client.ValidateUserID(userID); err != nil {
				t.Errorf("%q: %v", userID, err)
			}
		}
	})
}

func BenchmarkReadTwoMillionRows(b *testing.B) {
	input := []byte("closed_at,user_id\r\n")
	for index := range 2_000_000 {
		input = fmt.Appendf(input, "2030-01-01,user-%d\r\n", index)
	}
	for b.Loop() {
		if _, err := Read(bytes.NewReader(input), Options{Column: "user_id"}); err != nil {
			b.Fatal(err)
		}
	}
}
