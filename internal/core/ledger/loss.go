package ledger

import "slices"

// maxLosses bounds the loss reports that are kept, and separately those that are held.
const maxLosses = 1000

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
	// Held keeps a certain loss from being pushed out by possible ones, until it is Dismissed.
	Held      bool `json:"held,omitempty"`
	Dismissed bool `json:"dismissed,omitempty"`
}

// LossReport says how many readings a source had taken when it learnt that its tenure was over.
type LossReport struct {
	Tenure uint64 `json:"tenure"`
	Last   uint64 `json:"last"`
}

// Certain reports whether readings are known to be lost.
func (l *Loss) Certain() bool { return l.Exact && l.Last >= l.First }

func (l *Loss) trouble() Trouble {
	return Trouble{Kind: Lost, Component: l.Component, Count: l.Last - l.First + 1, Cause: "taken on " + l.Host, Since: l.Time}
}

// addLoss lets the oldest report go if there are too many.
func (b *Metadata) addLoss(loss Loss) {
	b.Losses = append(b.Losses, loss)
	if len(b.Losses) <= maxLosses {
		return
	}
	held := 0
	for i := range b.Losses {
		if b.Losses[i].Held {
			held++
		}
	}
	if tooManyHeld := held > maxLosses; tooManyHeld || len(b.Losses)-held > maxLosses {
		oldest := slices.IndexFunc(b.Losses, func(l Loss) bool { return l.Held == tooManyHeld })
		b.Losses = slices.Delete(b.Losses, oldest, oldest+1)
	}
}

// LossOf returns the report on a source's ended tenure, or nil.
func (b *Metadata) LossOf(tenure uint64) *Loss {
	if i := slices.IndexFunc(b.Losses, func(l Loss) bool { return l.Tenure == tenure && l.Unseen == "" }); i >= 0 {
		return &b.Losses[i]
	}
	return nil
}

// countLoss makes a report exact. One that was dismissed as possible is news once it is certain.
func (b *Metadata) countLoss(report *LossReport, hold bool) *Rejection {
	loss := b.LossOf(report.Tenure)
	if loss == nil {
		return reject(Invalid, "tenure %d has not ended, or ended long ago", report.Tenure)
	}
	repeated := loss.Exact
	if loss.Last, loss.Exact = report.Last, true; loss.Certain() && !repeated {
		loss.Held, loss.Dismissed = hold, false
		b.troubleEdits++
	}
	return nil
}
