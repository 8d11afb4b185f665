package record

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Duty is what an effect's outbox keeps from one tenure to the next. One that a Flow points to is never modified.
type Duty struct {
	// Origin is the effect's name when the rules changed, if it is that old. Its tokens are made from that.
	Origin  string  `json:"origin,omitempty"`
	Closing Closing `json:"closing,omitzero"`
	// The actions up to Uncaused, and the answers up to UncausedAnswers, may be from format 2, which kept no causes.
	Uncaused        uint64 `json:"uncaused,omitempty"`
	UncausedAnswers uint64 `json:"uncaused_answers,omitempty"`
	// NarrowAnswers is the type of the answers to actions that were under way when a deploy changed the program's language.
	NarrowAnswers Stage `json:"narrow_answers,omitzero"`
	// Early has the outcomes of actions that passed one which was given back.
	Early []Outcome `json:"early,omitempty"`
	Rest  Rest      `json:"rest,omitzero"`
	// Tried is the last value on which an attempt of a repeatable effect may have taken effect.
	Tried uint64 `json:"tried,omitempty"`
	// Lapsed is the last tenure to have claimed, if its host was lost with claims and it may still be resumed.
	Lapsed Lapsed `json:"lapsed,omitzero"`
	// Makers has the earlier blocks whose actions it may hold. The deployed one has made those after Remade.
	Makers []Made `json:"makers,omitempty" since:"7"`
	Remade uint64 `json:"remade,omitempty" since:"7"`
}

// Made says that a block may have made any of the actions after one number, through another.
type Made struct {
	By      shape.Maker `json:"by"`
	After   uint64      `json:"after,omitempty"`
	Through uint64      `json:"through"`
	// Unnoted, unless 0, is the epoch of a deploy that noted no maker. Any block may have made the actions from up to then.
	Unnoted uint64 `json:"unnoted,omitempty"`
}

func (m Made) Covers(seq uint64) bool { return m.After < seq && seq <= m.Through }

// Lapsed is a tenure whose host was lost. It has confirmed the values up to Confirmed, and had claimed those up to Claimed.
type Lapsed struct {
	Tenure     uint64 `json:"tenure"`
	Confirmed  uint64 `json:"confirmed,omitempty"`
	Claimed    uint64 `json:"claimed"`
	Repeatable bool   `json:"repeatable,omitempty"`
}

// Resume says that only the member of a tenure's host has restarted, as Host, and that the tenure's actions went on.
// Unless a successor has claimed since, the tenure is closing from then on. If Host is lost too, a successor waits for Lease.
type Resume struct {
	Host  view.Host     `json:"host"`
	Lease time.Duration `json:"lease"`
}

// Closing is an ended tenure whose claims still stand.
type Closing struct {
	Tenure uint64    `json:"tenure"`
	Host   view.Host `json:"host"`
	// Repeatable is that of the program under which it claimed.
	Repeatable bool `json:"repeatable,omitempty"`
}

// Outcome is that of an action which a successor confirms in its turn, without acting.
type Outcome struct {
	Seq    uint64 `json:"seq"`
	Unsure bool   `json:"unsure,omitempty"`
	// Results have the type Inbox.
	Results [][]byte `json:"results,omitempty"`
	Inbox   string   `json:"inbox,omitempty"`
	Failure *Failure `json:"failure,omitempty"`
}

// Rest says that a device wants no actions until a moment of the Body's time as of Epoch, from the effect with this Config.
type Rest struct {
	Until  int64  `json:"until"`
	Epoch  uint64 `json:"epoch,omitempty"`
	Config string `json:"config"`
}

// Close is a tenure's last word. It gives back all that is claimed after Begun.
// The rest is left in doubt, or counts as tried if the effect is repeatable.
type Close struct {
	Begun uint64 `json:"begun,omitempty"`
}

// Late settles the doubts that a tenure has left, from what its host knows. The Ack has a failure for each of Failed.
type Late struct {
	Done   []uint64 `json:"done,omitempty"`
	Failed []uint64 `json:"failed,omitempty"`
	Undone []uint64 `json:"undone,omitempty"`
	// Overran, unless 0, is a value whose action was still under way when the tenure's lease ran out.
	Overran uint64 `json:"overran,omitempty"`
}

// Verdict is a decision about values in doubt.
type Verdict string

// The verdicts.
const (
	Done    Verdict = "done"     // the action happened; forget the value
	NotDone Verdict = "not-done" // it did not happen; keep the value for the owner
	Retry   Verdict = "retry"    // put the value at the end of the outbox again
	Drop    Verdict = "drop"     // give it up
)

// Settle decides the values from First to Last that are in doubt, or that the effect is stuck on.
type Settle struct {
	Component string  `json:"component"`
	First     uint64  `json:"first"`
	Last      uint64  `json:"last"`
	Verdict   Verdict `json:"verdict"`
}

// Claim sets how far an effect's host may act: up to Seq. A lower Seq gives claims back.
type Claim struct {
	Component string `json:"component"`
	Tenure    uint64 `json:"tenure"`
	Seq       uint64 `json:"seq"`
	// Lease is for how long from now the host may begin actions, under this claim or an earlier one.
	// In format 1 it is absent, and was timing.FirstLease.
	Lease time.Duration `json:"lease,omitempty"`
	// Obstacle is set while the effect is failing on a value.
	Obstacle *Obstacle `json:"obstacle,omitempty"`
	Rest     Rest      `json:"rest,omitzero"`
	// Tried is set by a repeatable effect. It is the last value on which an attempt has ended without a sure outcome, or 0.
	// If the host is lost, all that it has claimed counts as tried too.
	Tried *uint64 `json:"tried,omitempty"`
	// Resumable is set if the host may send a Resume for this claim.
	Resumable bool `json:"resumable,omitempty"`
}

// Ack confirms an outbox's values up to Seq. Reader is the output's reader or the effect's tenure.
type Ack struct {
	Component string `json:"component"`
	Reader    uint64 `json:"reader"`
	Seq       uint64 `json:"seq"`
	// Results go to an effect's inbox, in binary form, and Failures to the error stream.
	Results  [][]byte  `json:"results,omitempty"`
	Failures []Failure `json:"failures,omitempty"`
	// PackedResults and PackedFailures take their place if any is large. See Command.Pack.
	PackedResults  []byte `json:"packed_results,omitempty"`
	PackedFailures []byte `json:"packed_failures,omitempty"`
	// Unsure lists actions that may or may not have happened. They are kept as in doubt.
	Unsure []uint64 `json:"unsure,omitempty"`
	// Explains has, by the position of a failure, the value of Unsure whose cause it gives.
	// The doubt then stands for that failure among the troubles.
	Explains map[int]uint64 `json:"explains,omitempty"`
	// Inbox, unless 0, is the TypeTag of the results.
	Inbox uint32 `json:"inbox,omitempty"`
	Rest  Rest   `json:"rest,omitzero"`
	// An ended tenure may send one of these in place of a Seq.
	Early  []Outcome `json:"early,omitempty"`
	Close  *Close    `json:"close,omitempty"`
	Late   *Late     `json:"late,omitempty"`
	Resume *Resume   `json:"resume,omitempty"`
}

// Doubt is a value that an effect claimed and never confirmed.
type Doubt struct {
	Component string `json:"component"`
	Seq       uint64 `json:"seq"`
	Host      string `json:"host"`
	Tenure    uint64 `json:"tenure"`
	Epoch     uint64 `json:"epoch"`
	// Cause is the start of the error that left the action in doubt. It is empty if the host was lost.
	Cause string `json:"cause,omitempty"`
	// NotDone is set once the host has said that it never acted.
	NotDone bool `json:"not_done,omitempty"`
	// Value is in the binary form of the component's outbox type. Only reports carry it.
	Value []byte `json:"value,omitempty"`
	// Named is a blob.Ref in its place, until the gateway has fetched that.
	Named []byte `json:"named,omitempty"`
}

// Attempt is the place in an effect's outbox from which a value's token is made.
type Attempt struct {
	Epoch uint64 `json:"epoch"`
	Seq   uint64 `json:"seq"`
}
