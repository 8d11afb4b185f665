package expr

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
	"golang.org/x/text/unicode/norm"
)

// spelling marks a literal with its text as it was written. HCL's parser puts text in Unicode
// normal form C, and devices, brokers and file systems do not.
type spelling string

// KeepSpelling makes the quoted text in a parsed file compile to the code points of its source.
func KeepSpelling(file hclsyntax.Node, source []byte) {
	if norm.NFC.IsNormal(source) && !bytes.Contains(source, []byte(`\u`)) && !bytes.Contains(source, []byte(`\U`)) {
		return
	}
	keys := func(steps hcl.Traversal) {
		for i, step := range steps {
			if index, ok := step.(hcl.TraverseIndex); ok {
				index.Key = spelt(index.Key, index.SrcRange.SliceBytes(source))
				steps[i] = index
			}
		}
	}
	_ = hclsyntax.VisitAll(file, func(n hclsyntax.Node) hcl.Diagnostics {
		switch n := n.(type) {
		case *hclsyntax.LiteralValueExpr:
			n.Val = spelt(n.Val, n.SrcRange.SliceBytes(source))
		case *hclsyntax.ScopeTraversalExpr:
			keys(n.Traversal)
		case *hclsyntax.RelativeTraversalExpr:
			keys(n.Traversal)
		}
		return nil
	})
}

// textOf returns the text of a literal.
func textOf(v cty.Value) string {
	v, marks := v.Unmark()
	for mark := range marks {
		return string(mark.(spelling))
	}
	return v.AsString()
}

func spelt(v cty.Value, source []byte) cty.Value {
	if v.Type() != cty.String || v.IsMarked() {
		return v
	}
	for _, written := range []string{unescape(string(source)), string(source)} { // a heredoc has no escapes
		if text, ok := align(v.AsString(), written); ok {
			return v.Mark(spelling(text))
		}
	}
	return v
}

// align picks the characters of written that the parser kept in normal. The rest are quotes,
// trimmed space and the doubling in $${.
func align(normal, written string) (string, bool) {
	var text strings.Builder
	for written != "" {
		character := written[:norm.NFC.NextBoundaryInString(written, true)]
		if rest, kept := strings.CutPrefix(normal, norm.NFC.String(character)); kept {
			text.WriteString(character)
			normal = rest
		}
		written = written[len(character):]
	}
	return text.String(), normal == ""
}

func unescape(quoted string) string {
	var text strings.Builder
	for quoted != "" {
		r, _, rest, err := strconv.UnquoteChar(quoted, '"')
		if err != nil {
			r, rest = rune(quoted[0]), quoted[1:]
		}
		text.WriteRune(r)
		quoted = rest
	}
	return text.String()
}
