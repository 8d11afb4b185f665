package edge

import (
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// conclude winds up an ended tenure once its last action has returned.
func (f *effect) conclude() {
	if f.round != nil || f.settling {
		return
	}
	f.settling, f.waiting = true, nil
	f.closeDevice()
	if !f.shape.Repeatable && (len(f.outcomes) > 0 || f.asked > f.done) {
		f.findDoubts(new(backoff))
	}
}

// findDoubts asks which values this tenure left in doubt. The host cannot work that out: if its
// last claim was never saved, the same values may be a successor's doubts by now.
func (f *effect) findDoubts(retry *backoff) {
	f.report(ledger.Command{Barrier: &struct{}{}}, func() {
		f.reports++
		f.edges.Member.Ask(body.Question{Losses: true}, func(answer body.Answer, err *body.Error) {
			if err != nil && passing(err) {
				f.edges.after(retry.next(requestRetry), func() {
					f.reports--
					f.findDoubts(retry)
				})
				return
			}
			f.reports--
			for _, settle := range f.verdicts(answer.Doubts) {
				f.report(ledger.Command{Settle: &settle}, nil)
			}
		})
	})
}

// verdicts decides each of this tenure's doubts of which the host knows the truth.
func (f *effect) verdicts(doubts []ledger.Doubt) []ledger.Settle {
	known := make(map[uint64]ledger.Verdict, len(f.outcomes))
	for _, o := range f.outcomes {
		known[o.seq] = o.verdict
	}
	var settles []ledger.Settle
	for _, doubt := range doubts {
		verdict := known[doubt.Seq]
		if o, acted := f.early[doubt.Seq]; acted {
			verdict = o.verdict
		} else if doubt.Seq > f.done {
			verdict = ledger.NotDone
		}
		if doubt.Component != f.shape.Name || doubt.Tenure != f.ID || verdict == "" {
			continue
		}
		if n := len(settles); n > 0 && settles[n-1].Verdict == verdict && settles[n-1].Last+1 == doubt.Seq {
			settles[n-1].Last++
			continue
		}
		settles = append(settles, ledger.Settle{Component: doubt.Component, First: doubt.Seq, Last: doubt.Seq, Verdict: verdict})
	}
	return settles
}
