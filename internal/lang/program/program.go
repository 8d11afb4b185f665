// Package program checks a program's text and builds its components.
//
// Compile runs where a program is checked or deployed, and gives its shape. Load runs on every
// host, and builds each component on its own against the types in that shape, so a host that
// lacks one kind can still run all the others.
package program

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// Compile checks a program in the newest language. If it is bad, the error is a Mistakes. readFile, which may be nil,
// is given the slash-separated names of files that the program mentions, relative to its folder.
func Compile(filename string, src []byte, kinds *component.Registry, readFile func(string) ([]byte, error)) (*shape.Program, error) {
	return Dialect{Language: version.Newest, AsWritten: true}.Compile(filename, src, kinds, readFile)
}

// Dialect says how a program's text is read. Its first fields are those of shape.Program.
type Dialect struct {
	Language  version.Number
	AsWritten bool
	// Kept is set for a text that the Body has run before. Its joins need no choice, since a rollback cannot add one.
	Kept bool
}

// Compile checks a program in this dialect.
func (d Dialect) Compile(filename string, src []byte, kinds *component.Registry, readFile func(string) ([]byte, error)) (*shape.Program, error) {
	body, src, err := Parse(filename, src)
	if err == nil && !d.AsWritten {
		body, err = parseClean(filename, src, false)
	}
	if err != nil {
		return nil, err
	}
	if readFile == nil {
		readFile = Among(nil)
	}
	o := &outline{source: src, language: d.Language, kinds: kinds, readFile: readFile, files: map[string][]byte{}, fingerprints: true}
	if o.read(body); len(o.mistakes) == 0 {
		o.check(filename)
	}
	if err := o.mistakes.tidy(); err != nil {
		return nil, err
	}
	p := &shape.Program{Name: o.name, Filename: filename, Source: string(src), Language: d.Language, AsWritten: d.AsWritten, Components: o.shapes(), Tiles: o.page.tiles, Enums: o.page.enums}
	if d.Language >= twinsSince {
		if p.Components = withTwins(p.Components); len(p.Components) > shape.MaxComponents {
			return nil, Mistakes{expr.Mistakef(startOf(filename), "a program may have %d components at most, and a join that serves both a gate and an output counts twice", shape.MaxComponents)}
		}
	}
	if d.Language >= choicesSince && !d.Kept {
		if err := o.checkChoices(p.Components); err != nil {
			return nil, err
		}
	}
	if o.zone != nil && d.Language >= view.ZoneRulesSince {
		p.Zone = o.zone.String()
	}
	if len(o.files) > 0 {
		p.Files = o.files
	}
	return p, nil
}

// CompileFile checks the program at path, with the files beside it.
func CompileFile(path string, kinds *component.Registry) (*shape.Program, error) {
	src, err := readAtMost(path, MaxSourceBytes)
	if err != nil {
		return nil, err
	}
	return Compile(path, src, kinds, Beside(path))
}

// Beside returns a readFile for Compile that looks in the folder of the program at path.
func Beside(path string) func(string) ([]byte, error) {
	return func(name string) ([]byte, error) {
		return readAtMost(filepath.Join(filepath.Dir(path), filepath.FromSlash(name)), MaxFileBytes)
	}
}

// Among returns a readFile for Compile that looks in files, such as shape.Program.Files.
func Among(files map[string][]byte) func(string) ([]byte, error) {
	return func(name string) ([]byte, error) {
		data, found := files[name]
		if !found {
			return nil, fmt.Errorf("the file %q did not come with the program", name)
		}
		return data, nil
	}
}

// readAtMost reads one byte past the limit, so that the caller can tell that a file exceeds it.
func readAtMost(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limit+1))
}

func (o *outline) check(filename string) {
	if len(o.components) == 0 {
		o.mistakes = append(o.mistakes, expr.Mistakef(startOf(filename), "the program has no components"))
	}
	for _, name := range slices.Sorted(slices.Values(keysOf(o.types))) {
		o.attempt(func() { o.named(name, o.types[name].block.DefRange(), 0) })
	}
	count := 0
	for _, d := range o.components {
		o.ensure(d)
		if count++; len(d.links) > 0 && d.links[0].from.pairs != nil {
			count++
		}
	}
	if o.checkTiles(); count+len(o.listeners)+len(o.page.keepers) > shape.MaxComponents {
		o.mistakes = append(o.mistakes, expr.Mistakef(startOf(filename), "a program may have %d components at most, and one that reads variables counts twice", shape.MaxComponents))
	}
	for _, d := range o.components {
		if d.feedback && d.progress == built {
			o.attempt(func() { o.checkFeedback(d) })
		}
	}
}

func (o *outline) shapes() []shape.Component {
	ordered := order(o.components)
	positions := make(map[*declaration]int, len(ordered))
	for position, d := range ordered {
		positions[d] = position
	}
	shapes := make([]shape.Component, len(ordered))
	for i, d := range ordered {
		shapes[i] = d.Component
		for _, l := range d.links {
			port, _ := o.port(l)
			shapes[i].From = append(shapes[i].From, shape.Link{Component: positions[l.from], Port: port})
		}
	}
	if o.language >= innerCallsSince {
		noteInnerCalls(ordered, shapes)
	}
	return shapes
}

// Load builds the components of a checked program, in the order of p.Components.
// Processors keep nothing between calls, but a Source or Effect may hold a connection.
func Load(p *shape.Program, kinds *component.Registry) []component.Instance {
	return load(p, kinds, false)
}

func load(p *shape.Program, kinds *component.Registry, anyZone bool) []component.Instance {
	instances := make([]component.Instance, len(p.Components))
	o := &outline{source: []byte(p.Source), language: p.Language, kinds: kinds, readFile: Among(p.Files), files: map[string][]byte{}, anyZone: anyZone, zoneRules: p.ZoneRules}
	o.deployed = true
	declared, err := o.restore(p)
	if o.unknownZone != "" {
		err = zoneError{err, o.unknownZone, load(p, kinds, true)}
	}
	for i, deployed := range p.Components {
		if err != nil {
			instances[i].Err = fmt.Errorf("this host cannot read the program: %w", err)
		} else if instances[i].Err = o.rebuild(declared[deployed.Name], deployed); instances[i].Err == nil {
			instances[i] = declared[deployed.Name].instance
		}
	}
	return instances
}

// zoneError is that of a program which names a zone that is not built in, such as "localtime".
type zoneError struct {
	error
	name string
	// standIns are its components under another zone, for a deploy to compare with.
	standIns []component.Instance
}

// restore outlines the program, and gives each declaration the ports that it was deployed with.
func (o *outline) restore(p *shape.Program) (map[string]*declaration, error) {
	body, err := parseClean(p.Filename, o.source, p.AsWritten)
	if err != nil {
		return nil, err
	}
	if o.read(body); len(o.mistakes) > 0 {
		return nil, o.mistakes.tidy()
	}
	declared := make(map[string]*declaration, len(o.components))
	for _, d := range o.components {
		declared[d.Name], d.progress = d, built
	}
	for _, deployed := range p.Components {
		if original := declared[strings.TrimSuffix(deployed.Name, twinSuffix)]; deployed.Twin && original != nil {
			declared[deployed.Name] = original
			continue
		}
		if block := declared[strings.TrimSuffix(deployed.Name, "."+PairKind)]; block != nil && block.Name != deployed.Name && deployed.Kind == PairKind {
			declared[deployed.Name] = &declaration{Component: shape.Component{Name: deployed.Name, Kind: PairKind}, block: block.block, scope: block.scope, progress: built, pairs: block}
		}
		if deployed.Hears {
			if o.listen(deployed.Name, body.SrcRange); o.top.components[deployed.Name] != nil {
				declared[deployed.Name] = o.top.components[deployed.Name]
				declared[deployed.Name].progress = built
			}
		}
		if keeper := o.restoreKeeper(p, &deployed, declared); keeper != nil {
			declared[deployed.Name] = keeper
		}
		d := declared[deployed.Name]
		if d == nil {
			return nil, fmt.Errorf("its text has no component %q", deployed.Name)
		}
		for _, port := range deployed.Ports {
			d.addPort(port)
			if _, err := o.catalogue.parse(port.Type); err != nil {
				return nil, err
			}
		}
	}
	return declared, nil
}

// rebuild builds d, and makes sure that it can take over from the component that was deployed.
func (o *outline) rebuild(d *declaration, deployed shape.Component) error {
	kind, known := o.kindOf(d)
	if d.pairs != nil {
		kind.Standard = true
	} else if !known {
		return fmt.Errorf("this host has no component kind %q", d.Kind)
	}
	// The host's operator allows a custom kind by that need.
	if need := kind.Need(); need != "" && !slices.Contains(deployed.Needs, need) {
		return fmt.Errorf("kind %q is a custom one on this host, and the program was not deployed with it as such", d.Kind)
	}
	fresh := d.again()
	fresh.deployedOutbox = deployed.Outbox
	if mistake := expr.Catch(func() { o.build(fresh) }); mistake != nil {
		return errors.New(mistake.Error())
	}
	if !slices.Equal(fresh.Ports, deployed.Ports) || len(fresh.links) != len(deployed.From) || fresh.Edge != deployed.Edge ||
		fresh.Inbox != deployed.Inbox || fresh.Outbox != deployed.Outbox || fresh.State != deployed.State {
		return fmt.Errorf("this host's kind %q has other types than the one that the program was deployed with", d.Kind)
	}
	d.instance = fresh.instance
	return nil
}
