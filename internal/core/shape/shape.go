// Package shape describes a checked program without its behaviour.
//
// The log stores a program's shape beside its source, so replicas judge steps
// and the planner places components without compiling anything, and agree even
// when they were built with different component kinds.
package shape

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/version"
)

// Limits of one Body.
const (
	MaxMembers    = 16
	MaxComponents = 10_000
	MaxValueBytes = 16<<20 + 4 // text or bytes of 16 MiB, after their length
)

// Errors names the output that every Body has for values that made a component fail.
// Its values are JSON text, not the binary form of a type.
const Errors = "errors"

// Program is a checked program.
type Program struct {
	Name     string `json:"name,omitempty"`
	Filename string `json:"filename,omitempty"`
	Source   string `json:"source"`
	// Language is the Body's version when the program was checked. Every host builds the program by that
	// version's rules and with its types, whatever its own release. It is 0 in a program from before format 4.
	Language version.Number `json:"language,omitempty"`
	// AsWritten keeps the code points of quoted text. In a program of format 1, that text means its normal form C.
	AsWritten bool `json:"as_written,omitempty"`
	// Files travel with the program, such as WebAssembly modules.
	Files map[string][]byte `json:"files,omitempty"`
	// Components are ordered so that each follows those it reads, feedback aside.
	Components []Component `json:"components"`
	// Tiles are those that the program gives the family's page, in their order there.
	Tiles []Tile `json:"tiles,omitempty"`
	// Enums has the members of each enum as they were written, where that is not their alphabetical order.
	Enums [][]string `json:"enums,omitempty"`
	// Zone is the name of its time zone, if it has one.
	Zone string `json:"zone,omitempty" since:"5"`
	// ZoneRules has TZif files, by name, that replace the built-in ones when the program is built. They are not stored with it.
	ZoneRules map[string][]byte `json:"-"`
	// Edit goes with the program to a deploy or a preview. It is not stored with it.
	Edit *Edit `json:"edit,omitempty"`
}

// Edge says how a component meets the world outside the Body.
type Edge uint8

// The edges. A component is at most one of them.
const (
	Inner  Edge = iota
	Input       // clients send to its inbox
	Output      // clients receive from its outbox
	Source      // its host fills its inbox with readings
	Effect      // its host acts on its outbox, and puts any results in its inbox
)

// Component is one node of the graph. Types are in the text form that value.ParseType reads.
type Component struct {
	Name  string   `json:"name"`
	Kind  string   `json:"kind"`
	Needs []string `json:"needs,omitempty"`
	From  []Link   `json:"from,omitempty"`
	Ports []Port   `json:"ports,omitempty"`

	Edge   Edge   `json:"edge,omitempty"`
	Inbox  string `json:"inbox,omitempty"`
	Outbox string `json:"outbox,omitempty"`
	// Hears marks the input, named Errors or Troubles, that the Body fills itself.
	Hears bool `json:"hears,omitempty"`
	// Broker is set for a source or effect that the Body's own MQTT broker serves, in place of a host.
	Broker *BrokerUse `json:"broker,omitempty"`
	// Repeatable marks an effect that is safe to perform twice.
	Repeatable bool `json:"repeatable,omitempty"`
	// Shown marks an output that only keeps a last value for a tile, so that nothing is lost with it.
	Shown bool `json:"shown,omitempty"`
	// KeepCount and KeepFor, when set, bound what an outbox retains unacknowledged.
	KeepCount uint64        `json:"keep_count,omitempty"`
	KeepFor   time.Duration `json:"keep_for,omitempty"`

	// State fingerprints the layout and meaning of saved state and timers, and is empty if
	// there are none. A deploy keeps them while Kind and State stay the same, or its Edit converts them.
	State string `json:"state,omitempty"`
	// StateType is that of a custom kind's state, which a build with the kind's next version cannot work out.
	StateType string `json:"state_type,omitempty"`
	// Config fingerprints everything that the component was built from.
	Config string `json:"config,omitempty"`
	// Gist, if it is set, is Config without needs and a variable's start, which change nothing that a kept component has emitted.
	Gist string `json:"gist,omitempty" since:"5"`
	// Sense fingerprints the expressions and constants of an Inner component or an effect at the Body's broker, without its connections, types and needs.
	Sense string `json:"sense,omitempty" since:"7"`

	// RenamedFrom and Migrate are the attributes of those names, and Start fingerprints the first state.
	RenamedFrom string `json:"renamed_from,omitempty"`
	Migrate     string `json:"migrate,omitempty"`
	Start       string `json:"start,omitempty"`
	// Slots names, by link, where the component remembers the latest value. See Slot.
	Slots []string `json:"slots,omitempty"`
	// Copies is set if its state only repeats that of others, so that nothing is lost with it.
	Copies bool `json:"copies,omitempty"`
	// Steered is set if one input, which has no slot, cancels or asks for what the others have brought.
	Steered bool `json:"steered,omitempty" since:"5"`
	// Twin is set if it repeats the component just before it, for readers that must not wait with that one. Only that one reports failures.
	Twin bool `json:"twin,omitempty" since:"5"`
	// IfStuck is the attribute if_stuck.
	IfStuck IfStuck `json:"if_stuck,omitempty" since:"6"`
	// Prefers has the names and offers of the screens that a display goes to first, the best first.
	Prefers []string `json:"prefers,omitempty" since:"6"`
	// CallIn leads, field by field, to the inner record that has the id of their own call in all the values that it takes.
	CallIn []string `json:"call_in,omitempty" since:"7"`
	// Presents is set if its state tells what its main port stands at, and Passes if that port repeats
	// its input once its timers have run out. A Plain component has no timers, and any host can run it.
	Presents bool `json:"presents,omitempty"`
	Passes   bool `json:"passes,omitempty"`
	Plain    bool `json:"plain,omitempty"`
	// Untimed is set if it sets no timers, though it is not Plain.
	Untimed bool `json:"untimed,omitempty" since:"7"`
	// StateIsPresent is set if it is of a custom kind, and Presents its state as it is.
	StateIsPresent bool `json:"state_is_present,omitempty"`
	// Keyed is set if it Presents one value for each key.
	Keyed bool `json:"keyed,omitempty"`
	// Begins is set if it Presents, and emits a first value when it is new.
	Begins bool `json:"begins,omitempty"`
	// Timely is set if what it emits for a value may depend on the time.
	Timely bool `json:"timely,omitempty"`
	// Slow is set if it runs code that came with the program, which may be slow by design.
	Slow bool `json:"slow,omitempty"`
	// Delays is set if all that it does is to hold each value for a time.
	Delays bool `json:"delays,omitempty"`
	// Notices is set if its inbox also takes the source's words to itself. Those have a NoticeField, and never become its last value.
	// Its steps say which of the other messages do, in record.Part.Counted.
	Notices bool `json:"notices,omitempty"`
	// History is set if its state is a history, which clients may query. It keeps values for so long, within so many bytes.
	History      bool          `json:"history,omitempty"`
	HistoryKeep  time.Duration `json:"history_keep,omitempty"`
	HistoryQuota int64         `json:"history_quota,omitempty"`
	// LineField is set if each record in its outbox stands for one line of text, and names the field with that.
	LineField string `json:"line_field,omitempty"`
}

// NoticeField is the optional field that marks a record as a notice. See Component.Notices.
const NoticeField = "notice"

// Link names the port that a component reads.
type Link struct {
	Component int `json:"c"`
	Port      int `json:"p,omitempty"`
}

// Port is one typed stream that a component emits. The main port has no name.
type Port struct {
	Name string `json:"name,omitempty"`
	Type string `json:"type"`
}

// KindNeed returns the need that stands for the component's kind, or "" if that is a standard one.
func (c *Component) KindNeed() string {
	if need := "kind:" + c.Kind; slices.Contains(c.Needs, need) {
		return need
	}
	return ""
}

// IsKindNeed reports whether a need stands for the code of a custom kind.
func IsKindNeed(need string) bool { return strings.HasPrefix(need, "kind:") }

// Display is the kind of the outputs that screens show, and the capability that those need.
const Display = "display"

// IsDisplay reports whether the component is one of those.
func (c *Component) IsDisplay() bool { return c.Edge == Output && c.Kind == Display }

// TellsByKind reports whether it takes the code of a custom kind to tell the component's present value.
func (c *Component) TellsByKind() bool { return c.Presents && !c.StateIsPresent && c.KindNeed() != "" }

// TellsByKind reports whether any component does.
func (p *Program) TellsByKind() bool {
	return slices.ContainsFunc(p.Components, func(c Component) bool { return c.TellsByKind() })
}
