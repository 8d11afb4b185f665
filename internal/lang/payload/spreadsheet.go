package payload

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

const (
	separators = ",;\t\r\n"
	// formulaMarks start a formula. Some spreadsheets take the wide forms too.
	formulaMarks = "=+-@＝＋－＠"
)

// Defuse puts an apostrophe before each cell of a CSV line that a spreadsheet would run as a
// formula. One that splits at semicolons or tabs ignores a quote after a comma, so those and
// line ends begin a cell even inside quotes.
func Defuse(line string) string {
	safe := make([]byte, 0, len(line))
	for {
		end := cellEnd(line)
		cell := line[:end]
		quoted := strings.HasPrefix(cell, `"`)
		if quoted {
			safe, cell = append(safe, '"'), cell[1:]
		}
		for rest, more := cell, true; more; {
			part := rest
			i := strings.IndexAny(rest, separators[1:])
			if more = i >= 0; more {
				part, rest = rest[:i+1], rest[i+1:]
			}
			if isFormula(part) {
				safe = append(safe, '\'')
			}
			safe = append(safe, part...)
		}
		if end == len(line) {
			return string(safe)
		}
		safe, line = append(safe, line[end]), line[end+1:]
	}
}

var (
	jsonString = pattern.Lazy(`"(?:[^"\\]|\\.)*"`)
	// leadingMark ends with a mark that may begin a cell.
	leadingMark = pattern.Lazy(`[",;] *[` + strings.Replace(formulaMarks, "-", `\-`, 1) + `]`)
)

// DefuseJSON is Defuse for a line of JSON, whose value it keeps: it writes those marks as escapes.
func DefuseJSON(line string) string {
	return jsonString().ReplaceAllStringFunc(line, func(text string) string {
		return leadingMark().ReplaceAllStringFunc(text, func(lead string) string {
			mark, width := utf8.DecodeLastRuneInString(lead)
			return fmt.Sprintf(`%s\u%04x`, lead[:len(lead)-width], mark)
		})
	})
}

// cellEnd returns the length of the first cell in a line, quotes included.
func cellEnd(line string) int {
	quoted, opens := false, strings.HasPrefix(line, `"`)
	for i := range len(line) {
		if line[i] == '"' && opens {
			quoted = !quoted
		} else if !quoted && strings.IndexByte(separators, line[i]) >= 0 {
			return i
		} else if !quoted {
			opens = false
		}
	}
	return len(line)
}

// isFormula spares a number with a sign, and a mark that stands alone.
func isFormula(cell string) bool {
	cell = strings.TrimSuffix(strings.TrimLeft(cell, ` "`), `"`)
	mark, width := utf8.DecodeRuneInString(cell)
	if width == len(cell) || !strings.ContainsRune(formulaMarks, mark) {
		return false
	}
	_, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return err != nil
}
