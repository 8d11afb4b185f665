package program

import (
	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/expr"
)

const (
	// maxWords bounds the parser, which takes about 400 bytes for each token.
	maxWords = 400_000
	// maxJoinedBytes bounds the copying with which the parser joins the pieces of texts.
	maxJoinedBytes = 10_000_000_000
	// maxCodeWeight bounds the compiling of a program's WebAssembly modules, all together.
	maxCodeWeight = 48_000_000

	// What the parts of an outline take of its budget.
	linkBytes  = 320
	entryBytes = 128
)

// words counts, without reading the text, at least as many as it has tokens: each run of letters,
// each run of digits, and each other byte but a blank.
func words(src []byte) (count int) {
	const other, letter, digit = 0, 1, 2
	last := other
	for _, b := range src {
		class := other
		switch {
		case 'a' <= b|0x20 && b|0x20 <= 'z' || b == '_' || '0' <= b && b <= '9' && last == letter:
			class = letter
		case '0' <= b && b <= '9':
			class = digit
		case b == ' ' || b == '\t':
			last = other
			continue
		}
		if class == other || class != last {
			count++
		}
		last = class
	}
	return count
}

// screenTexts finds a quoted text or heredoc in too many pieces. For each, the parser copies all the others.
func screenTexts(tokens hclsyntax.Tokens) *expr.Mistake {
	const pieceBytes = 16
	var open, size, joined int64
	for _, token := range tokens {
		switch token.Type {
		case hclsyntax.TokenOQuote, hclsyntax.TokenOHeredoc:
			open++
		case hclsyntax.TokenCQuote, hclsyntax.TokenCHeredoc:
			open--
		}
		if size += pieceBytes + int64(len(token.Bytes)); open <= 0 {
			size = 0
		}
		if joined += size; joined > maxJoinedBytes {
			return expr.Mistakef(token.Range, "this text has too many lines, $ and %% signs for its length; the limit is about 15,000 in a MiB")
		}
	}
	return nil
}

// Compiles pays, once for each key, for compiling the module that an attribute names.
func (b *builder) Compiles(attribute string, key any, weight int64) {
	if b.compiled[key] {
		return
	}
	if b.codeWeight += weight; b.codeWeight > maxCodeWeight {
		b.Fail(attribute, "the program's modules are too much to compile: they weigh over the limit of %d million; "+
			"a module counts again for each memory_mib that it is used with", maxCodeWeight/1_000_000)
	}
	b.compiled[key] = true
}

// hopeless reports whether further checks could only cost time.
func (o *outline) hopeless() bool { return o.budget.Exhausted() || len(o.mistakes) >= maxMistakes }

// holdEntries pays for count attributes, parameters or fields.
func (o *outline) holdEntries(at hcl.Range, count int) { o.budget.Hold(at, entryBytes*int64(count)) }
