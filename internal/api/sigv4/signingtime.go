package sigv4

import "time"

// GetSigningTime returns the time that the signature names.
func (a *Authorization) GetSigningTime() time.Time {
	signedAt, _ := parseTimestamp(a.timestamp) // ParseAuthorization has validated it.
	return signedAt
}

// parseTimestamp is time.Parse with timeLayout, which costs as much as the hashes of a signature. It decodes a valid
// text itself, and leaves every other to time.Parse.
func parseTimestamp(text string) (time.Time, error) {
	isValid := len(text) == len(timeLayout) && text[dateLength] == 'T' && text[len(text)-1] == 'Z'
	decodePair := func(offset int) int {
		tens, units := text[offset]-'0', text[offset+1]-'0'
		isValid = isValid && tens <= 9 && units <= 9
		return int(10*tens + units)
	}
	if isValid {
		year, month, day := 100*decodePair(0)+decodePair(2), time.Month(decodePair(4)), decodePair(6)
		hour, minute, second := decodePair(9), decodePair(11), decodePair(13)
		value := time.Date(year, month, day, hour, minute, second, 0, time.UTC)
		// time.Date moves a day that the month lacks into another month.
		if isValid && hour < 24 && minute < 60 && second < 60 && value.Month() == month {
			return value, nil
		}
	}
	return time.Parse(timeLayout, text)
}
