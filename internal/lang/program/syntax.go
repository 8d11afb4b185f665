package program

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/hashicorp/hcl/v2/hclwrite"

	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// Limits on a program's text.
const (
	MaxSourceBytes = 8 << 20
	MaxFileBytes   = 16 << 20 // for all the files that travel with it
	maxNesting     = 1000
	maxMistakes    = 20
)

// Mistakes is the error for a bad program: one line for each mistake, as file:line:column.
type Mistakes []*expr.Mistake

func (m Mistakes) Error() string {
	lines := make([]string, len(m))
	for i, mistake := range m {
		lines[i] = mistake.Error()
	}
	return strings.Join(lines, "\n")
}

// tidy returns the first mistakes in the order of the text, one for each place, or nil.
func (m Mistakes) tidy() error {
	if len(m) == 0 {
		return nil
	}
	slices.SortStableFunc(m, func(a, b *expr.Mistake) int {
		return cmp.Or(cmp.Compare(a.At.Filename, b.At.Filename), cmp.Compare(a.At.Start.Byte, b.At.Start.Byte))
	})
	m = slices.CompactFunc(m, func(a, b *expr.Mistake) bool { return a.At.Filename == b.At.Filename && a.At.Start == b.At.Start })
	return m[:min(len(m), maxMistakes)]
}

func reject(at hcl.Range, format string, args ...any) { panic(expr.Mistakef(at, format, args...)) }

// Format returns the program laid out in the standard way.
func Format(filename string, src []byte) ([]byte, error) {
	_, clean, err := Parse(filename, src)
	if err != nil {
		return nil, err
	}
	return hclwrite.Format(clean), nil
}

// Parse reads HCL as editors save it. Positions refer to the cleaned text that it returns.
func Parse(filename string, src []byte) (*hclsyntax.Body, []byte, error) {
	switch start := startOf(filename); {
	case len(src) > MaxSourceBytes:
		return nil, nil, Mistakes{expr.Mistakef(start, "the file is larger than the limit of %d MiB", MaxSourceBytes>>20)}
	case bytes.HasPrefix(src, []byte{0xff, 0xfe}) || bytes.HasPrefix(src, []byte{0xfe, 0xff}):
		return nil, nil, Mistakes{expr.Mistakef(start, "the file is UTF-16; save it as UTF-8")}
	}
	src = bytes.ReplaceAll(bytes.TrimPrefix(src, []byte("\uFEFF")), []byte("\r\n"), []byte("\n"))
	if !bytes.Contains(src, []byte("\n")) { // the lines may end in a bare CR
		src = bytes.ReplaceAll(src, []byte("\r"), []byte("\n"))
	}
	if words(src) > maxWords {
		return nil, nil, Mistakes{expr.Mistakef(startOf(filename), "the file has more than the limit of %d words, numbers and signs", maxWords)}
	}
	tokens, diagnostics := hclsyntax.LexConfig(src, filename, hcl.InitialPos)
	if err := brokenHeredoc(tokens); err != nil {
		return nil, nil, err
	}
	if diagnostics.HasErrors() {
		return nil, nil, cmp.Or(strayCharacter(tokens), error(syntaxMistake(filename, diagnostics)))
	}
	if mistake := cmp.Or(screen(tokens), screenTexts(tokens)); mistake != nil {
		return nil, nil, Mistakes{mistake}
	}
	body, err := parseClean(filename, src, true)
	return body, src, err
}

func parseClean(filename string, src []byte, asWritten bool) (*hclsyntax.Body, error) {
	file, diagnostics := hclsyntax.ParseConfig(src, filename, hcl.InitialPos)
	if diagnostics.HasErrors() {
		return nil, syntaxMistake(filename, diagnostics)
	}
	body := file.Body.(*hclsyntax.Body)
	if asWritten {
		expr.KeepSpelling(body, src)
	}
	return body, nil
}

func startOf(filename string) hcl.Range {
	return hcl.Range{Filename: filename, Start: hcl.InitialPos, End: hcl.InitialPos}
}

// syntaxMistake reports only the first, because the parser's later complaints follow from it.
func syntaxMistake(filename string, diagnostics hcl.Diagnostics) Mistakes {
	first, at := diagnostics[0], startOf(filename)
	if first.Subject != nil {
		at = *first.Subject
	}
	return Mistakes{expr.Mistakef(at, "%s: %s", first.Summary, strings.Join(strings.Fields(first.Detail), " "))}
}

// strayCharacter names the first character that is no part of the language, since it is often one
// that cannot be seen, such as a space pasted from a web page.
func strayCharacter(tokens hclsyntax.Tokens) error {
	for _, token := range tokens {
		if r, _ := utf8.DecodeRune(token.Bytes); token.Type == hclsyntax.TokenInvalid && !unicode.IsPrint(r) {
			return Mistakes{expr.Mistakef(token.Range, "the invisible character %U is not part of the language; delete it, or type the line again", r)}
		}
	}
	return nil
}

// brokenHeredoc finds a << that the scanner has not taken for a heredoc, after which it misreads all of the text.
func brokenHeredoc(tokens hclsyntax.Tokens) error {
	for i := 1; i < len(tokens); i++ {
		if tokens[i-1].Type == hclsyntax.TokenLessThan && tokens[i].Type == hclsyntax.TokenLessThan {
			return Mistakes{expr.Mistakef(tokens[i-1].Range, "nothing may follow the marker of a text of several lines, not even a blank; end the line with <<-EOT")}
		}
	}
	return nil
}

// screen finds what the parser would explain badly or not survive: 2m or 22:30 without quotes,
// and nesting deep enough to exhaust the stack.
func screen(tokens hclsyntax.Tokens) *expr.Mistake {
	type bracket struct {
		opening hclsyntax.TokenType
		depth   int // of the parser's recursion, just inside it
	}
	open, depth := []bracket{{opening: hclsyntax.TokenOBrace}}, 0
	for i, token := range tokens {
		switch inner := open[len(open)-1]; token.Type {
		case hclsyntax.TokenOBrace, hclsyntax.TokenOBrack, hclsyntax.TokenOParen, hclsyntax.TokenTemplateInterp:
			depth++
			open = append(open, bracket{token.Type, depth})
		case hclsyntax.TokenTemplateControl:
			depth += 2 // one stays after the closing brace, until the matching %{endif}
			open = append(open, bracket{token.Type, depth})
		case hclsyntax.TokenCBrace, hclsyntax.TokenCBrack, hclsyntax.TokenCParen, hclsyntax.TokenTemplateSeqEnd:
			if len(open) > 1 {
				open, depth = open[:len(open)-1], inner.depth-1
			}
			if i > 0 && tokens[i-1].Type == hclsyntax.TokenStar {
				depth++ // what follows [*] is parsed inside it
			}
		case hclsyntax.TokenBang, hclsyntax.TokenMinus, hclsyntax.TokenQuestion, hclsyntax.TokenStar:
			depth++
		case hclsyntax.TokenComma:
			depth = inner.depth
		case hclsyntax.TokenNewline, hclsyntax.TokenComment:
			if inner.opening == hclsyntax.TokenOBrace && startsItem(tokens[i+1:]) {
				depth = inner.depth
			}
		case hclsyntax.TokenNumberLit:
			if mistake := unquoted(tokens, i); mistake != nil {
				return mistake
			}
		}
		if depth > maxNesting {
			return expr.Mistakef(token.Range, "nested more than %d deep", maxNesting)
		}
	}
	return nil
}

func startsItem(rest hclsyntax.Tokens) bool {
	return len(rest) > 3 && (rest[1].Type == hclsyntax.TokenEqual || rest[3].Type == hclsyntax.TokenEqual)
}

// unquoted recognises a duration or time of day that starts at the number tokens[i].
func unquoted(tokens hclsyntax.Tokens, i int) *expr.Mistake {
	number, next := tokens[i], tokens[i+1] // the last token is always the end of the file
	switch {
	case len(number.Bytes) > 400:
		return expr.Mistakef(number.Range, "the number is too long")
	case next.Range.Start != number.Range.End:
	case next.Type == hclsyntax.TokenIdent:
		return expr.Mistakef(number.Range, `%s%s needs quotes: "%[1]s%[2]s"`, number.Bytes, next.Bytes)
	case next.Type == hclsyntax.TokenColon && i > 0 && tokens[i-1].Type == hclsyntax.TokenEqual:
		return expr.Mistakef(number.Range, `%s:%s needs quotes: "%[1]s:%[2]s"`, number.Bytes, tokens[i+2].Bytes)
	}
	return nil
}

// Attributes returns a body's attributes in the order of the text.
func Attributes(body *hclsyntax.Body) []*hclsyntax.Attribute {
	return slices.SortedFunc(maps.Values(body.Attributes), func(a, b *hclsyntax.Attribute) int {
		return cmp.Compare(a.SrcRange.Start.Byte, b.SrcRange.Start.Byte)
	})
}

func keysOf[V any](m map[string]V) []string { return slices.Collect(maps.Keys(m)) }
