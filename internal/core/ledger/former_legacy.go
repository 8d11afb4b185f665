package ledger

import (
	"fmt"
	"strings"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// maxOrphanReports bounds the keys of one component that the upgrade reports one by one.
const maxOrphanReports = 20

// Legacy returns what the record that raises the Body to version 4 must note, or nil if the Body is past that.
func (l *Ledger) Legacy() *record.Legacy {
	if l.View.Version > former.LastFormat {
		return nil
	}
	legacy, history := &record.Legacy{Sources: map[uint64]record.SourceName{}}, sync.OnceValue(l.formerCommands)
	for c, component := range l.Graph.Components {
		if account := l.Accounts[c]; account.Bookmark != "" && component.KindNeed() == "" {
			legacy.Sources[account.ID] = former.SourceName(history(), record.SourceName{Body: l.View.Body.String(), Name: component.Name})
		}
		if !l.Graph.AsWritten && component.Edge == shape.Inner { // The program is from format 1.
			legacy.Reports = append(legacy.Reports, l.orphans(c)...)
		}
	}
	return legacy
}

func (l *Ledger) formerCommands() []record.Command {
	history := l.History()
	commands := make([]record.Command, len(history))
	for i, link := range history {
		l.decode(link.Record, func(text []byte) error { return former.ReadCommand(text, &commands[i]) })
	}
	return commands
}

// orphans reports the keys of a component's state that no value can reach any more, since they were made from -0.0.
func (l *Ledger) orphans(c int) (reports []record.Failure) {
	const pageKeys, pageBytes = 4096, 4 << 20
	name, found := l.Graph.Components[c].Name, 0
	for page := l.StateFrom(c, nil, pageKeys, pageBytes); len(page) > 0; page = l.StateFrom(c, append(page[len(page)-1].Key, 0), pageKeys, pageBytes) {
		for _, pair := range page {
			if !former.HasSignedZero(pair.Key) || !l.isOrphan(c, string(pair.Key)) {
				continue
			}
			if found++; found <= maxOrphanReports {
				reports = append(reports, record.Failure{Component: name, Cause: fmt.Sprintf("the key %q seems to be made from -0.0, which no longer has a sign: "+
					"if so, such values now count under the key for 0, and its state stays unused (see `bodyline show %s`)", pair.Key, name)})
			}
		}
	}
	if found > maxOrphanReports {
		reports = append(reports, record.Failure{Component: name, Cause: fmt.Sprintf("%d more keys seem to be made from -0.0", found-maxOrphanReports)})
	}
	return reports
}

// isOrphan reports whether a key with a signed zero is one of the owner's, and one that its runner will not give to 0.
func (l *Ledger) isOrphan(c int, stored string) bool {
	key, isOwners := l.Graph.Components[c].FormerKey(stored)
	moves := strings.Trim(key, "0.") == "-" && l.Graph.Components[c].KindNeed() == "" && l.State(c, []byte(strings.Replace(stored, "-", "", 1))) == nil
	return isOwners && !moves
}
