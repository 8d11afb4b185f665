package program

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// Retired lists the retired settings in the text of a deployed program, each with its edit. It ignores other mistakes,
// since the program may be of an earlier language, and so cannot judge a block that reads one with such a mistake.
func Retired(filename string, src []byte, kinds *component.Registry, files map[string][]byte) (found []error) {
	body, src, err := Parse(filename, src)
	if err != nil {
		return nil
	}
	o := &outline{source: src, language: version.Oldest, kinds: kinds, readFile: Among(files), files: map[string][]byte{}}
	o.deployed, o.anyZone = true, true
	o.read(body)
	for _, d := range o.components {
		o.ensure(d)
	}
	for _, d := range o.components {
		if d.instance.Retired {
			found = append(found, d.instance.Err)
		}
	}
	return found
}

func (b *builder) Retire(attribute, format string, args ...any) {
	if !b.deployed {
		b.Fail(attribute, format, args...)
	}
	if !b.instance.Retired {
		b.instance.Retired, b.instance.Err = true, expr.Mistakef(b.rangeOf(attribute), format, args...)
	}
}
