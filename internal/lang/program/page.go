package program

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const tileBlock = "tile"

// page is what a program says of the family's page. Tiles are no components, and have names of their own.
type page struct {
	placed []placedTile
	named  map[string]bool
	rooms  []string
	// keepers has the outputs that keep a last value for a tile, by name.
	keepers map[string]*declaration
	// enums has the members of each enum that is not written in alphabetical order. spelled has the types that have been seen.
	enums   [][]string
	spelled map[string]bool
	tiles   []shape.Tile
}

// placedTile is a tile block in one use of a group, and for one item of its for_each.
type placedTile struct {
	block *hclsyntax.Block
	scope *scope
	// path is its name within the scope.
	path []string
}

func (p placedTile) name() string { return p.scope.prefix + strings.Join(p.path, ".") }

// isTile lets a group or a custom kind hide the block, as they would a standard kind.
func (o *outline) isTile(block *hclsyntax.Block) bool {
	return block.Type == tileBlock && o.groups[tileBlock] == nil && !slices.Contains(o.kinds.Names(), tileBlock)
}

func (o *outline) placeTile(block *hclsyntax.Block, in *scope) {
	name := labelOf(block)
	if o.page.named == nil {
		o.page.named = map[string]bool{}
	}
	place := func(in *scope, path ...string) {
		p := placedTile{block, in, path}
		if o.page.named[p.name()] {
			reject(block.LabelRanges[0], "there is already a tile named %q", p.name())
		} else if len(o.page.placed) == shape.MaxTiles {
			reject(block.DefRange(), "a program may have %d tiles at most", shape.MaxTiles)
		}
		o.page.placed, o.page.named[p.name()] = append(o.page.placed, p), true
	}
	each := block.Body.Attributes["for_each"]
	if each == nil {
		place(in, name)
		return
	}
	keys, values := o.itemsOf(o.follow(term{each.Expr, in}))
	for i, key := range keys {
		mustBeName(key, each.Expr.Range())
		seen := *in
		seen.each = eachOf(key, values[i])
		place(&seen, name, key)
	}
}

func (o *outline) readRooms(attribute *hclsyntax.Attribute) {
	rooms, _ := o.constant(term{attribute.Expr, o.top}, value.ListOf(value.StringType))
	for _, room := range rooms.Items() {
		o.page.rooms = append(o.page.rooms, tiles.Title(room.Text()))
	}
}

// checkTiles runs once the components are built, and may add some.
func (o *outline) checkTiles() {
	ranks := map[string]int64{}
	for _, placed := range o.page.placed {
		o.attempt(func() {
			r := tileReader{outline: o, placedTile: placed}
			r.read()
			o.page.tiles, ranks[r.tile.Name] = append(o.page.tiles, r.tile), r.rank
		})
	}
	slices.SortStableFunc(o.page.tiles, func(a, b shape.Tile) int { return cmp.Compare(ranks[a.Name], ranks[b.Name]) })
	tiles.ByRoom(o.page.tiles, o.page.rooms)
}

// keeperOf returns the output that keeps the last value of a connection, and declares it if it is new.
func (o *outline) keeperOf(l link) *declaration {
	name := l.String() + tiles.KeeperSuffix
	if known := o.page.keepers[name]; known != nil {
		return known
	}
	in := newScope(o.top, l.String()+".")
	in.formerly, in.components["shown"] = in.prefix, l.from
	block := &hclsyntax.Block{Type: "output", Labels: []string{tileBlock}, TypeRange: l.at, LabelRanges: []hcl.Range{l.at}, Body: &hclsyntax.Body{Attributes: hclsyntax.Attributes{
		"from": {Name: "from", Expr: pathAt(l.at, strings.Fields("shown "+l.port)...)},
		"keep": {Name: "keep", Expr: pathAt(l.at, "param", "keep")},
	}}}
	in.params["keep"] = &binding{v: value.Int(1), of: value.IntType}
	d := &declaration{Component: shape.Component{Name: name, Kind: block.Type}, block: block, scope: in}
	if o.page.keepers == nil {
		o.page.keepers = map[string]*declaration{}
	}
	o.page.keepers[name], o.components = d, append(o.components, d)
	return d
}

// restoreKeeper returns nil unless a deployed component is one that keeperOf made.
func (o *outline) restoreKeeper(p *shape.Program, deployed *shape.Component, declared map[string]*declaration) *declaration {
	if !deployed.Shown || len(deployed.From) != 1 {
		return nil
	}
	source := &p.Components[deployed.From[0].Written(p.Components).Component]
	from := declared[source.Name]
	if from == nil {
		return nil
	}
	d := o.keeperOf(link{from: from, port: source.Ports[deployed.From[0].Port].Name, at: from.block.DefRange()})
	d.progress = built
	return d
}

// noteEnum remembers the order in which an enum's members were first written, which its type does not.
func (o *outline) noteEnum(of *value.Type, members []string) {
	if o.language < version.FirstLanguage || len(members) != len(of.Members()) || o.page.spelled[of.String()] {
		return
	}
	if o.page.spelled == nil {
		o.page.spelled = map[string]bool{}
	}
	if o.page.spelled[of.String()] = true; !slices.IsSorted(members) {
		o.page.enums = append(o.page.enums, members)
	}
}
