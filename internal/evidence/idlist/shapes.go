package idlist

import (
	"regexp"
	"strings"
)

// minShapeCount is the number of IDs from which a common property is taken for a rule.
const minShapeCount = 5

// foreignHeaderPattern matches column names in other languages, and those that export tools generate.
// Unlike those of headerPattern they are plausible IDs too, so Options.Literal accepts them.
var foreignHeaderPattern = regexp.MustCompile(`^((` +
	`konto|konten|benutzer|nutzer|kunden?|mitglied(er)?|teilnehmer|kennung|nummer|nr|namen?|` + // German
	`usuarios?|clientes?|cuentas?|contas?|identificador|nombre|nome|utente|utenti|codice|` + // Spanish, Portuguese, Italian
	`utilisateurs?|comptes?|identifiants?|nom|gebruikers?|klant(en)?|naam|` + // French, Dutch
	`uzytkowni(k|ka|cy)|klient|klienci|konta|identyfikator|nazwa|anvandare|bruger|bruker|` + // Polish, Scandinavian
	`nickname|screenname|alias|slug|pseudonym|pseudo|result|results|output|data|items?|records?|entry|entries|closures?|erasures?|deletions?|` +
	headerWords + `)[._-]*)+$|^(col|column|field|var|spalte|unnamed)[._-]?[01]?$`)

// characterClasses is a set of the kinds of characters in an ID.
type characterClasses uint8

const (
	classDigit characterClasses = 1 << iota
	classHexLetter
	classOtherLetter
	classDot
	classHyphen
	classUnderscore
)

func classifyCharacters(userID string) (classes characterClasses) {
	for index := range len(userID) {
		switch character := userID[index]; {
		case character >= '0' && character <= '9':
			classes |= classDigit
		case character >= 'a' && character <= 'f':
			classes |= classHexLetter
		case character >= 'g' && character <= 'z':
			classes |= classOtherLetter
		default:
			classes |= classDot << strings.IndexByte(".-_", character)
		}
	}
	return classes
}

// shapeSummary holds what valid IDs have in common.
type shapeSummary struct {
	count int
	// anyClasses occur in at least one ID, and commonClasses in every one.
	anyClasses, commonClasses characterClasses
	// length is 0 unless all IDs have one length.
	length int
}

func (s *shapeSummary) addID(userID string) {
	classes := classifyCharacters(userID)
	if s.count++; s.count == 1 {
		s.commonClasses, s.length = classes, len(userID)
	}
	s.anyClasses, s.commonClasses = s.anyClasses|classes, s.commonClasses&classes
	if len(userID) != s.length {
		s.length = 0
	}
}

// explainHeader returns why firstID, which precedes the IDs of s, may be their header, or "".
func (s *shapeSummary) explainHeader(firstID string) string {
	const letters, separators = classHexLetter | classOtherLetter, classDot | classHyphen | classUnderscore
	const minGeneratedLength = 8
	classes := classifyCharacters(firstID)
	switch {
	case s.count == 0 || classes&letters == 0:
		return ""
	case foreignHeaderPattern.MatchString(firstID):
		return "is a usual name of a column"
	case s.count < minShapeCount:
		return ""
	case s.anyClasses == classDigit:
		return "is the only ID that is not a number"
	case classes&classOtherLetter != 0 && s.anyClasses&classOtherLetter == 0:
		return "is the only ID that is not hexadecimal"
	case s.commonClasses&separators&^classes != 0:
		return "lacks a separator that all other IDs have"
	case s.length >= minGeneratedLength && len(firstID) < s.length-1:
		return "is shorter than all other IDs, which have one length"
	}
	return ""
}
