package idlist

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

type generatedFile struct {
	text, column string
	userIDs      []string
	// isUnambiguous means that the file has a header and that no ID was reformatted.
	isUnambiguous bool
}

// generateFile writes a table as a spreadsheet does, and then comments out some rows.
func generateFile(t *testing.T, random *rand.Rand) generatedFile {
	t.Helper()
	otherCells := []string{"2027-01-04", "12,50", "Nowak, H", "a;b", "x|y", "free", "7", "", "1,200", "say \"no\""}
	separator := rune(separators[random.IntN(len(separators))])
	cells := []string{"a", "b", "c"}[:1+random.IntN(3)]
	columnIndex := random.IntN(len(cells))
	var text strings.Builder
	writeRow := func() {
		writer := csv.NewWriter(&text)
		writer.Comma = separator
		if err := writer.WriteAll([][]string{cells}); err != nil {
			t.Fatal(err)
		}
	}
	file := generatedFile{column: strconv.Itoa(columnIndex + 1), isUnambiguous: random.IntN(2) == 0}
	if file.isUnambiguous {
		file.column, cells[columnIndex] = "user_id", "user_id"
		writeRow()
	}
	for rowIndex := range 1 + random.IntN(4) {
		for index := range cells {
			cells[index] = otherCells[random.IntN(len(otherCells))]
		}
		userID := fmt.Sprintf("48%d%03d", rowIndex, random.IntN(1000))
		cells[columnIndex] = userID
		if random.IntN(4) == 0 {
			formats := []string{userID[:3] + "," + userID[3:], "4," + userID[1:3] + "E+05", userID[:3] + " " + userID[3:], userID + ".0"}
			cells[columnIndex], file.isUnambiguous = formats[random.IntN(len(formats))], false
		}
		if rowIndex > 0 && random.IntN(4) == 0 {
			text.WriteString("# ")
		} else {
			file.userIDs = append(file.userIDs, userID)
		}
		writeRow()
	}
	file.text = text.String()
	return file
}

func TestGeneratedFileGivesItsIDsOrALineError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		file := generateFile(t, random)
		list, err := Read(strings.NewReader(file.text), Options{Column: file.column})
		if _, hasLine := errors.AsType[*LineError](err); hasLine && !file.isUnambiguous {
			continue
		}
		if err != nil || !slices.Equal(list.UserIDs, file.userIDs) {
			t.Fatalf("%q, column %s: IDs = %q, error = %v, expected %q", file.text, file.column, list.UserIDs, err, file.userIDs)
		}
	}
}
