package expr

import (
	"encoding/base64"
	"net/url"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

var textFunctions = map[string]function{
	"string": func(c call) node {
		c.arity(1, 1, "value")
		if c.args[0].of == tBytes {
			return c.choose(one(tString, tBytes, func(a val) val { return must(tString.ParseText(a.Text())) }))
		}
		return text(c.args[0])
	},
	"bytes":      forms(one(tBytes, tString, func(a val) val { return value.Bytes(a.Bytes()) })),
	"lower":      rewrite(strings.ToLower),
	"upper":      rewrite(strings.ToUpper),
	"normalize":  rewrite(norm.NFC.String),
	"urlencode":  rewrite(func(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }),
	"trimspace":  rewrite(strings.TrimSpace),
	"trimprefix": forms(two(tString, tString, tString, func(a, b val) val { return value.String(strings.TrimPrefix(a.Text(), b.Text())) })),
	"trimsuffix": forms(two(tString, tString, tString, func(a, b val) val { return value.String(strings.TrimSuffix(a.Text(), b.Text())) })),
	"startswith": forms(textTest(strings.HasPrefix)),
	"endswith":   forms(textTest(strings.HasSuffix)),
	"replace": forms(three(tString, tString, tString, tString, func(text, old, with val) val {
		willFit(int64(strings.Count(text.Text(), old.Text())) * int64(with.Len()))
		return value.String(strings.ReplaceAll(text.Text(), old.Text(), with.Text()))
	})),
	"split": forms(two(value.ListOf(tString), tString, tString, func(separator, text val) val {
		willFit(int64(strings.Count(text.Text(), separator.Text())) * 8)
		return stringList(strings.Split(text.Text(), separator.Text()))
	})),
	"join": forms(two(tString, tString, value.ListOf(tString), func(separator, list val) val {
		willFit(int64(separator.Len()) * int64(list.Len()))
		parts := make([]string, list.Len())
		for i, item := range list.Items() {
			parts[i] = item.Text()
		}
		return value.String(strings.Join(parts, separator.Text()))
	})),
	"substr": forms(three(tString, tString, tInt, tInt, func(text, offset, length val) val {
		runes := []rune(text.Text())
		runes = runes[bound(offset.Int(), len(runes)):]
		if length.Int() >= 0 {
			runes = runes[:bound(length.Int(), len(runes))]
		}
		return value.String(string(runes))
	})),
	"fixed":        forms(two(tString, tFloat, tInt, fixed)),
	"base64encode": forms(one(tString, tBytes, encodeBase64), one(tString, tString, encodeBase64)),
	"base64decode": forms(one(tBytes, tString, func(a val) val { return value.Bytes(must(base64.StdEncoding.DecodeString(a.Text()))) })),
	"jsonencode": func(c call) node {
		c.arity(1, 1, "value")
		return asJSON(c.args[0].of, c.args[0].run)
	},
	"matches": pattern(tBool, func(pattern *regexp.Regexp, text string) val { return value.Bool(pattern.MatchString(text)) }),
	"regex": pattern(value.ListOf(tString), func(pattern *regexp.Regexp, text string) val {
		return stringList(pattern.FindStringSubmatch(text))
	}),
}

func rewrite(change func(string) string) function {
	return forms(one(tString, tString, func(a val) val { return value.String(change(a.Text())) }))
}

func textTest(test func(text, part string) bool) form {
	return two(tBool, tString, tString, func(a, b val) val { return value.Bool(test(a.Text(), b.Text())) })
}

func encodeBase64(a val) val { return value.String(base64.StdEncoding.EncodeToString(a.Bytes())) }

func characters(text val) val { return value.Int(int64(utf8.RuneCountInString(text.Text()))) }

// willFit refuses, before it is built, a result that may be far larger than its arguments.
func willFit(bytes int64) {
	if bytes > shape.MaxValueBytes {
		vm.Failf("the result is larger than the limit of %d MiB", shape.MaxValueBytes>>20)
	}
}

// bound keeps a position within a length. A negative one counts from the end.
func bound(position int64, length int) int {
	if position < 0 {
		position += int64(length)
	}
	return int(min(max(position, 0), int64(length)))
}

func stringList(texts []string) val {
	items := make([]val, len(texts))
	for i, text := range texts {
		items[i] = value.String(text)
	}
	return value.List(items...)
}

// At worst, matching takes stateSteps for each state of the pattern at each byte of the text.
const stateSteps = 3

// pattern returns a function of a constant regular expression and a text.
func pattern(result typ, use func(*regexp.Regexp, string) val) function {
	return func(c call) node {
		c.arity(2, 2, "pattern, text")
		if !c.args[0].constant {
			reject(c.args[0].at, "a pattern must be a constant, and comes before the text")
		}
		source, subject := convert(c.args[0], tString).known().Text(), convert(c.args[1], tString).run
		compiled, states := compilePattern(c.args[0], source)
		return calling(result, func(m *vm.Machine, args []val) val {
			if err := m.Spend(stateSteps * states * int64(args[0].Len()+1)); err != nil {
				vm.Fail(err)
			}
			return use(compiled, args[0].Text())
		}, subject)
	}
}

func compilePattern(written node, source string) (compiled *regexp.Regexp, states int64) {
	if len(source) > maxPatternBytes {
		reject(written.at, "a pattern may have %d KiB at most", maxPatternBytes>>10)
	}
	parsed, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		reject(written.at, "%v", err)
	}
	written.budget.Hold(written.at, patternBytes(parsed))
	machine, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		reject(written.at, "%v", err)
	}
	// Each state that is reached takes a copy of the groups' positions.
	return regexp.MustCompile(source), int64(len(machine.Inst)) * int64(1+machine.NumCap/32)
}
