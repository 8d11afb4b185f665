package record

// Loss reports readings that a source took, or may have taken, and the Body never saved.
type Loss struct {
	Component string `json:"component"`
	Host      string `json:"host"`
	Tenure    uint64 `json:"tenure"`
	// Epoch is the plan that ended the tenure, at Time, in Unix nanoseconds.
	Epoch uint64 `json:"epoch"`
	Time  int64  `json:"time"`
	// Any readings from First on are lost. If Exact, the host has reported that Last was its
	// last, so none were lost if Last is below First.
	First uint64 `json:"first"`
	Last  uint64 `json:"last,omitempty"`
	Exact bool   `json:"exact,omitempty"`
	// Unseen says why the source may have missed readings altogether. Such a report has no tenure or numbers.
	Unseen string `json:"unseen,omitempty"`
	// Webhooks, if set, counts those of an input that were not confirmed. Unseen then describes the last.
	Webhooks uint64 `json:"webhooks,omitempty" since:"6"`
	// Unshown, if set, counts the values of a display that its keep dropped before anybody took them. Unseen then only says so.
	Unshown uint64 `json:"unshown,omitempty" since:"7"`
	// Refused is set if the source gave the readings up and went on. Epoch is then the next plan's.
	Refused bool `json:"refused,omitempty" since:"5"`
	// Held keeps a certain loss from being pushed out by possible ones, until it is Dismissed.
	Held      bool `json:"held,omitempty"`
	Dismissed bool `json:"dismissed,omitempty"`
}

// LossReport says how many readings a source had taken when it learnt that its tenure was over.
type LossReport struct {
	Tenure uint64 `json:"tenure"`
	Last   uint64 `json:"last"`
	// Refused says instead that the tenure goes on, and gives up those readings up to Last that are not saved.
	Refused bool `json:"refused,omitempty" since:"5"`
}

// Unconfirmed reports webhooks that a host has answered with 503 or 504, as a possible loss.
type Unconfirmed struct {
	Input string `json:"input" since:"6"`
	Count uint64 `json:"count" since:"6"`
	// Last describes the last of them.
	Last string `json:"last" since:"6"`
}

// Certain reports whether readings are known to be lost.
func (l *Loss) Certain() bool { return l.Exact && l.Last >= l.First }

// Over reports whether the report has nothing to tell the owner, and never will have.
func (l *Loss) Over() bool {
	return l.Exact && !l.Certain() || l.Dismissed && (l.Exact || l.Unseen != "")
}

// Trouble is that of a certain loss.
func (l *Loss) Trouble() Trouble {
	return Trouble{Kind: Lost, Component: l.Component, Count: l.Last - l.First + 1, Cause: "taken on " + l.Host, Since: l.Time}
}
