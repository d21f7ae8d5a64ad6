package idlist

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/client"
)

// maxTitleRows bounds the search for a header.
const maxTitleRows = 20

// row is a record with at least one non-empty cell.
type row struct {
	line int
	// cells are trimmed and exclude trailing empty cells, which width counts.
	cells []string
	width int
	// isComment marks a comment of several cells, which is skipped unless it is the header.
	isComment bool
}

func (r row) getCell(index int) string {
	if index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// parser reads text as a table with one separator.
type parser struct {
	text      []byte
	separator rune
	options   Options
	reader    *csv.Reader

	columnIndex int
	header      []string
	// firstLine and firstWidth describe the header, or else the first data row.
	firstLine  int
	firstWidth int

	// headerNames holds the normalized cells of header.
	headerNames []string

	// firstSplitNumber is the first row whose ID may be part of a number with commas.
	// hasDistinctColumns means that another row shows the commas to be separators.
	firstSplitNumber   row
	hasDistinctColumns bool

	// indexes holds the index of each ID in list.
	indexes map[string]int32
	dates   dateColumn
	edges   edges
	list    List
}

func newParser(text []byte, separator rune, options Options) *parser {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return &parser{text: text, separator: separator, options: options, reader: reader, indexes: map[string]int32{}}
}

func (p *parser) parseText() error {
	if err := p.selectColumn(); err != nil {
		return err
	}
	for {
		current, err := p.readRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		if err := p.checkComment(current); err != nil {
			return err
		}
		if current.isComment || p.isHeaderOrTitle(current) {
			p.list.SkippedLines = append(p.list.SkippedLines, current.line)
		} else if err := p.addRow(current); err != nil {
			return err
		}
	}
	if p.firstSplitNumber.line != 0 && !p.hasDistinctColumns {
		return newSplitNumberError(p.firstSplitNumber)
	}
	if err := p.checkLastDate(p.text); err != nil || p.options.Literal {
		return err
	}
	return p.edges.checkText(p.text, p.header != nil)
}

// readRow returns the next row that is neither blank nor a comment of one cell.
func (p *parser) readRow() (row, error) {
	for {
		remainder := p.text[p.reader.InputOffset():]
		cells, err := p.reader.Read()
		if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			if startsWithComment(remainder) && parseErr.Line == parseErr.StartLine {
				return row{line: parseErr.Line, isComment: true}, nil
			}
			return row{}, newLineError(parseErr.StartLine, "%v", parseErr.Err)
		}
		if err != nil {
			return row{}, err
		}
		current := row{width: len(cells), isComment: startsWithComment(remainder)}
		current.line, _ = p.reader.FieldPos(0)
		for index, cell := range cells {
			// Two stray quotes enclose a line break and one separator per other column.
			if strings.Contains(cell, "\n") && strings.Count(cell, string(p.separator)) >= len(cells)-1 {
				return row{}, newLineError(current.line, "the quotes of column %d enclose line breaks and could hide rows; "+
					"remove stray quotes, or export the ID column alone", index+1)
			}
			if cells[index] = strings.TrimSpace(cells[index]); cells[index] != "" {
				current.cells = cells[:index+1]
			}
		}
		isComment := strings.HasPrefix(cells[0]+" ", "# ") || current.line == 1 && strings.HasPrefix(cells[0], "sep=")
		if len(current.cells) == 1 && isComment {
			p.list.SkippedLines = append(p.list.SkippedLines, current.line)
		} else if len(current.cells) > 0 {
			return current, nil
		}
	}
}

// selectColumn resolves Options.Column. For a name, it consumes the rows up to
// and including the header.
func (p *parser) selectColumn() error {
	name, index := p.options.parseColumn()
	if name == "" {
		p.columnIndex = index
		return nil
	}
	titles, err := p.readHeader()
	if err != nil || p.header == nil {
		return err
	}
	return p.skipTitles(titles)
}

// readHeader consumes the rows up to the one that names the ID column, and returns those before it.
func (p *parser) readHeader() (titles []row, _ error) {
	name, _ := p.options.parseColumn()
	matchesName := func(cell string) bool { return normalizeColumnName(cell) == normalizeColumnName(name) }
	for len(titles) <= maxTitleRows {
		current, err := p.readRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(current.cells, matchesName); index >= 0 {
			p.columnIndex, p.header, p.firstLine, p.firstWidth = index, current.cells, current.line, current.width
			if slices.ContainsFunc(current.cells[index+1:], matchesName) {
				return nil, newLineError(current.line, "more than one column is named %q", name)
			}
			for _, cell := range p.header {
				p.headerNames = append(p.headerNames, normalizeColumnName(cell))
			}
			return titles, nil
		}
		titles = append(titles, current)
	}
	if len(titles) == 0 {
		return nil, nil
	}
	return nil, newLineError(titles[0].line, "no column is named %q; the first row is %.200q", name, strings.Join(titles[0].cells, ", "))
}

func (p *parser) skipTitles(titles []row) error {
	for _, title := range titles {
		for _, cell := range []string{title.getCell(p.columnIndex), title.getCell(0)} {
			if !title.isComment && client.ValidateUserID(cell) == nil {
				return newLineError(title.line, "%q precedes the header in line %d and could be a title or a user ID; remove or move it", cell, p.firstLine)
			}
		}
		p.list.SkippedLines = append(p.list.SkippedLines, title.line)
	}
	p.list.SkippedLines = append(p.list.SkippedLines, p.firstLine)
	return nil
}

// isHeaderOrTitle reports whether current cannot be data: it repeats the header,
// as in concatenated exports, or it is a caption above the first ID.
func (p *parser) isHeaderOrTitle(current row) bool {
	cell := current.getCell(p.columnIndex)
	if p.header != nil {
		return slices.Equal(current.cells, p.header) && (len(p.header) > 1 || client.ValidateUserID(cell) != nil)
	}
	isColumnKnown := p.options.Column != "" || len(current.cells) == 1
	return p.firstLine == 0 && isColumnKnown && isCaption(cell)
}

func (p *parser) addRow(current row) error {
	if p.firstLine == 0 {
		p.firstLine, p.firstWidth = current.line, current.width
	}
	if err := p.checkWidth(current); err != nil {
		return err
	}
	if err := p.checkIsNoHeader(current); err != nil {
		return err
	}
	userID := current.getCell(p.columnIndex)
	if err := p.checkUserID(userID, current.line); err != nil {
		return err
	}
	if !p.options.Literal && resemblesComment(current.cells[0]) {
		return newLineError(current.line, "the row starts with %.80q and could be commented out; "+
			"start the line with \"# \" to skip it, or pass --literal if it is data", current.cells[0])
	}
	if !p.maySplitNumber(current) {
		p.hasDistinctColumns = p.hasDistinctColumns || len(current.cells) > 1
	} else if p.firstSplitNumber.line == 0 {
		p.firstSplitNumber = current
	}
	p.edges.addRow(listedID{userID, current.line})
	index, isDuplicate := p.indexes[userID]
	if !isDuplicate {
		index = int32(len(p.list.UserIDs))
	}
	if err := p.addDate(current, int(index)); err != nil {
		return err
	}
	if isDuplicate {
		p.list.DuplicateCount++
		return nil
	}
	userID = strings.Clone(userID) // Releases the other cells of the row.
	p.indexes[userID] = index
	p.list.UserIDs = append(p.list.UserIDs, userID)
	return nil
}

// checkComment refuses a comment that is a second header, or whose quotes enclose later rows.
func (p *parser) checkComment(current row) error {
	if !current.isComment {
		return nil
	}
	if slices.ContainsFunc(current.cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return newLineError(current.line, "the quotes of the comment enclose line breaks and could hide rows; remove them")
	}
	return p.checkIsNoHeader(current)
}

// checkIsNoHeader refuses a row that names the ID column in another position, as
// when exports with different column orders are joined.
func (p *parser) checkIsNoHeader(current row) error {
	for index, cell := range current.cells {
		if p.header != nil && index != p.columnIndex && normalizeColumnName(strings.TrimPrefix(cell, "# ")) == p.headerNames[p.columnIndex] {
			return newLineError(current.line, "a second header has %q in column %d, but line %d has it in column %d; use one file for each table",
				cell, index+1, p.firstLine, p.columnIndex+1)
		}
	}
	return nil
}

// checkWidth refuses a row that is truncated, is a footer, or in which a missing
// or unquoted separator may have shifted the ID column.
func (p *parser) checkWidth(current row) error {
	if p.options.Column == "" && len(current.cells) > 1 {
		if p.maySplitNumber(current) {
			return newSplitNumberError(current)
		}
		return newLineError(current.line, "found %d columns separated by %q; select the ID column with --column, or write one ID per line", len(current.cells), p.separator)
	}
	if p.options.Column != "" && current.width != p.firstWidth {
		return newLineError(current.line, "found %d columns, but line %d has %d", current.width, p.firstLine, p.firstWidth)
	}
	return nil
}

// maySplitNumber reports whether the ID cell of current may be part of one number with
// thousands separators or a decimal comma. A header rules that out by fixing the column count.
func (p *parser) maySplitNumber(current row) bool {
	return p.separator == ',' && p.header == nil && resemblesSplitNumber(current.cells, p.columnIndex)
}

func newSplitNumberError(current row) error {
	return newLineError(current.line, "%.80q could be one number with commas or several columns; "+
		"export the IDs as plain digits, or add a header line that names every column", strings.Join(current.cells, ","))
}

func (p *parser) checkUserID(userID string, line int) error {
	if userID == "" {
		return newLineError(line, "column %d is empty", p.columnIndex+1)
	}
	if err := client.ValidateUserID(userID); err != nil {
		return newLineError(line, "%.80q: %v", userID, err)
	}
	switch {
	case line == p.firstLine && resemblesHeader(userID):
		return newLineError(line, "%q could be a header or a user ID; pass --column %s if it is a header, or add a header above it and name that", userID, userID)
	case slices.Contains(p.headerNames, normalizeColumnName(userID)):
		return newLineError(line, "%q could be a repeated header or a user ID; remove it, and pass it as an argument if it is an ID", userID)
	case !p.options.Literal && resemblesExportArtifact(userID):
		return newLineError(line, "%q could be a total, a missing value or a reformatted number; correct it, or pass --literal if it is an ID", userID)
	}
	return nil
}
