package idlist

import (
	"strings"
	"testing"
)

func TestFirstLineOfAnotherFormIsNotTakenForAnID(t *testing.T) {
	for input, isRefused := range map[string]bool{
		"benutzername halina marek":                         true,
		"nazwa_uzytkownika halina marek":                    true,
		"col1 u17 u18":                                      true,
		"kd1 7301 7302 7311 7350 7777":                      true,
		"ref_v2 0a1f 77b0 c3d2 9e9e 1234":                   true,
		"inhaber a.nowak b.kot c.lis d.bak e.sowa":          true,
		"ref2 u0000001 u0000002 u0000003 u0000004 u0000005": true,
		"halina marek zofia piotr olga irena":               false,
		"user-9 user-10 user-11 user-12 user-13 user-14":    false,
		"7 730112 730245":                                   false,
		"0a1f 1234 77b0":                                    false,
	} {
		text := strings.ReplaceAll(input+" ", " ", "\n")
		if _, err := Read(strings.NewReader(text), Options{}); (err != nil) != isRefused || err != nil && !strings.Contains(err.Error(), "could be a header") {
			t.Errorf("error for %q = %v, expected a refusal: %t", input, err, isRefused)
		}
		if list, err := Read(strings.NewReader(text), Options{Literal: true}); err != nil || len(list.UserIDs) != len(strings.Fields(input)) {
			t.Errorf("literal IDs of %q = %v, %v, expected all", input, list.UserIDs, err)
		}
	}
}
