package shape

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// Edit is what only a host that has built both programs can tell about a deploy.
type Edit struct {
	// From is the program that must still be deployed for the rest to hold.
	From ident.Hash `json:"from,omitzero"`
	// Was gives the old name of each component that does not continue its namesake, or "" if it is new.
	// It counts if Exact is set, as it is from format 3 on. The deploy then also hands over by that format's rules.
	Was   map[string]string `json:"was,omitempty"`
	Exact bool              `json:"exact,omitempty"`
	// Spends has the deploy keep the sender names of a former input whose name another takes. The first deploys of format 3 lack it.
	Spends bool `json:"spends,omitempty"`
	// Ahead has the deploy note which values are queued ahead of its present values. They lack that too.
	Ahead bool `json:"ahead,omitempty"`
	// Recalls has the deploy note the former types of inputs that are too long for a sender to hold. Likewise.
	Recalls bool `json:"recalls,omitempty"`
	// Counted has the deploy hand over the last message that a source with Notices counted. Before format 4, it was the last one saved.
	Counted bool `json:"counted,omitempty"`
	// InTurn has each component take the present values of every deploy in a call of their own, at that deploy's place in the order.
	InTurn bool `json:"in_turn,omitempty" since:"5"`
	// Widens lets the values that a pairer has emitted take wider types along with other variables.
	Widens bool `json:"widens,omitempty" since:"5"`
	// Once leaves a kept slot as it is, if its value has passed a block that reads variables. Those may have changed since.
	Once bool `json:"once,omitempty" since:"6"`
	// Follows gives a component that has yet to run no present value on a connection that it had and is owed none on,
	// since all that has come there since still waits for it. Nor does it count as changed for the slots that follow it.
	Follows bool `json:"follows,omitempty" since:"7"`
	// ZoneRules is the TZif file of the Zone that its States have, so that every host migrates alike.
	ZoneRules []byte `json:"zone_rules,omitempty" since:"5"`
	// States is by the component's name in the new program, or in the old one if it is removed.
	States map[string]StateEdit `json:"states,omitempty"`
	// Leftovers are for the leader to ask about. The judge does not read them.
	Leftovers []Leftover `json:"leftovers,omitempty" since:"6"`
	// So are Replays.
	Replays []Replay `json:"replays,omitempty" since:"7"`
}

// Replay is a source that a deploy may bring retained messages. With Again, one that is gone may have read them before.
type Replay struct {
	Source string `json:"source"`
	Again  bool   `json:"again,omitempty"`
}

// Leftover is something that a deploy would leave outside the Body, where no component could clear it away or fetch it.
type Leftover struct {
	// Component has its name in the old program.
	Component string `json:"component"`
	// Risk is what the owner must confirm, and Remedy how to avoid it.
	Risk   string `json:"risk"`
	Remedy string `json:"remedy,omitempty"`
	// Passing is set if the risk ends once all that the component has to say has been acted on.
	Passing bool `json:"passing,omitempty"`
}

// StateEdit says what becomes of one component's saved state.
type StateEdit struct {
	// Type is the state's type under the old program.
	Type string `json:"type,omitempty"`
	// To is its type under the new one, if the state is Converted by widening.
	To string `json:"to,omitempty" since:"5"`
	// Converted keeps the state though its layout changes: by the expression Migrate, or else by widening.
	Converted bool   `json:"converted,omitempty"`
	Migrate   string `json:"migrate,omitempty"`
	// Zone and Language are the program's, for Migrate.
	Zone     string         `json:"zone,omitempty"`
	Language version.Number `json:"language,omitempty"`
	// Dropped discards the state though its layout may be the same. If it is Void, it only repeated
	// a connection that is gone, and nobody is asked.
	Dropped bool `json:"dropped,omitempty"`
	Void    bool `json:"void,omitempty"`
	// Spent is set if a removed component's state is of no use without it, so that nobody is asked.
	Spent bool `json:"spent,omitempty" since:"6"`
	// Recast says that the two programs mean different things by the state.
	Recast bool `json:"recast,omitempty"`
	// Same is set if the component's Config differs only in the names of its sources.
	Same bool `json:"same,omitempty"`
	// Rewritten is set if a component with a Sense may give other results for the same values.
	Rewritten bool `json:"rewritten,omitempty" since:"7"`
	// Grown is set if the types of a device's inbox or outbox change along with the language, which is no edit.
	Grown bool `json:"grown,omitempty"`
	// Fill comes with Grown. It is a JSON object with what the values in the inbox get for their new fields, in place of null.
	Fill string `json:"fill,omitempty"`
	// Starts is a JSON record of the start of each of a pairer's Variables, if those change. It is left out if it is large.
	Starts string `json:"starts,omitempty"`
	// Hears is set for an edited source that still hears all that it did, so that its last value stands.
	Hears bool `json:"hears,omitempty"`
	// Reworded is set for an effect whose actions are made by other expressions, and Readdressed if it refuses those of the last block.
	Reworded    bool `json:"reworded,omitempty" since:"5"`
	Readdressed bool `json:"readdressed,omitempty" since:"6"`
	// Remaking is set for an effect whose fingerprints change. It takes the place of Readdressed.
	Remaking *Remaking `json:"remaking,omitempty" since:"7"`
	// PlainReworded is only in the deploys of an earlier release.
	PlainReworded bool `json:"plain_reworded,omitempty" since:"5"`
	// Holding is set if the deploy changes it.
	Holding *Holding `json:"holding,omitempty"`
	// Note tells the owner why the state goes, or what stays.
	Note string `json:"note,omitempty"`
}

// Holding says that each key of state with this Prefix needs a timer, named by the rest of the key, if it Waits.
// A component cannot list its keys, so its host goes through them after a deploy, and starts the timers that are missing.
type Holding struct {
	Prefix string        `json:"prefix"`
	For    time.Duration `json:"for,omitempty"`
	// ByState is set in place of For if the processor is a handover.Timer.
	ByState bool `json:"by_state,omitempty"`
	// Unlisted is set from format 4 on. Before that, a deploy listed the keys itself, as far as 1 MiB.
	Unlisted bool `json:"unlisted,omitempty"`
}

// Waits reports whether any key needs a timer.
func (h *Holding) Waits() bool { return h != nil && (h.For > 0 || h.ByState) }

// Lineage is what the deploys since an earlier program have done to its components.
type Lineage struct {
	// Heirs gives the present name of each that is not to be found under its own, or "" if it is gone.
	Heirs map[string]string `json:"heirs,omitempty"`
	// Recast holds, in order, the present names of those whose state has come to mean something else.
	Recast []string `json:"recast,omitempty"`
}

// Of returns what the edit, which may be nil, says about a component.
func (e *Edit) Of(name string) StateEdit {
	if e == nil {
		return StateEdit{}
	}
	return e.States[name]
}

// Slot returns the name under which the component remembers the latest value of an input, or "".
func (c *Component) Slot(input int) string {
	if input >= len(c.Slots) {
		return ""
	}
	return c.Slots[input]
}

// Merges reports whether the component has several sources and no state. Nothing says which spoke last,
// so it has a present value only if all lead to the same.
func (c *Component) Merges() bool { return len(c.From) > 1 && c.Plain && c.State == "" }

// Relays reports whether the component's present value follows from that of its one source.
func (c *Component) Relays() bool {
	return len(c.From) == 1 && c.Passes || c.Derives()
}

// Derives reports whether running the component on present values gives its own. It has one source, and no state but copies of variables.
func (c *Component) Derives() bool {
	return c.Plain && (len(c.From) == 1 && c.State == "" || c.Copies && c.Slot(1) != "")
}

// MaxAddedBytes bounds what the variables that a deploy adds to waiting values may take.
const MaxAddedBytes = 64 << 10

// The fields of what a pairer emits: a list of the variables as they were, a list of the value, and the variables.
const (
	PairBefore = iota
	PairValue
	PairVariables
	PairFields
)

// Variables returns the links of a pairer's variables. That is the component before a block, which adds them to each of its values.
func (c *Component) Variables() []Link {
	for input := 0; c.Copies && input < len(c.From); input++ {
		if c.Slot(input) != "" {
			return c.From[input:]
		}
	}
	return nil
}

// Pairer returns the position of the component that brings variables to c, if one does.
func Pairer(components []Component, c int) (pairer int, paired bool) {
	if from := components[c].From; len(from) > 0 && len(components[from[0].Component].Variables()) > 0 {
		return from[0].Component, true
	}
	return 0, false
}

// Compares reports whether the component judges the values of one input by the latest of another, as a gate or a combine does.
func (c *Component) Compares() bool {
	for input := range c.From {
		if c.Slot(input) != c.Slot(0) {
			return true
		}
	}
	return false
}
