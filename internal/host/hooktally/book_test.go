package hooktally

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestWhatComesWhileATallyIsReportedStaysForTheNextReport(t *testing.T) {
	var written [][]Tally
	b := Open(nil, func(tallies []Tally) { written = append(written, tallies) })
	door := record.Failure{Component: "door"}
	if !b.Add(Unconfirmed, door) || b.Add(Unconfirmed, door) || !b.Add(BadToken, door) {
		t.Error("only the first of a sort begins a tally")
	}
	if !b.BeginReporting() || b.BeginReporting() {
		t.Error("just one caller reports")
	}
	reported := b.Unreported()
	b.Add(Unconfirmed, door)
	b.Clear(reported...)
	if rest := b.Unreported(); len(reported) != 1 || reported[0].Count != 2 || len(rest) != 1 || rest[0].Count != 1 {
		t.Errorf("it gave %+v, and then %+v", reported, rest)
	}
	b.Close()
	b.Clear(b.BadTokens("door")...)
	if len(written) != 1 || len(written[0]) != 2 {
		t.Errorf("it wrote %+v", written)
	}
}
