package ledger

import (
	"bytes"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/graph"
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
	rounds := !l.Graph.AsWritten && bytes.Contains(l.Source(), []byte("fixed("))
	for c, component := range l.Graph.Components {
		if account := l.Accounts[c]; account.Bookmark != "" && component.KindNeed() == "" {
			legacy.Sources[account.ID] = former.SourceName(history(), record.SourceName{Body: l.View.Body.String(), Name: component.Name})
		}
		if !l.Graph.AsWritten && component.Edge == shape.Inner { // The program is from format 1.
			legacy.Reports = append(legacy.Reports, l.orphans(c)...)
		}
		for _, cause := range []string{l.roundedKeys(c, rounds), l.fullWindow(c), l.unreadPayloads(c)} {
			if cause != "" {
				legacy.Reports = append(legacy.Reports, record.Failure{Component: component.Name, Cause: cause})
			}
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

// eachState goes through a component's state in pages, from a key on.
func (l *Ledger) eachState(c int, from ...byte) iter.Seq[Pair] {
	const pageKeys, pageBytes = 4096, 4 << 20
	return func(yield func(Pair) bool) {
		for page := l.StateFrom(c, from, pageKeys, pageBytes); len(page) > 0; page = l.StateFrom(c, append(page[len(page)-1].Key, 0), pageKeys, pageBytes) {
			for _, pair := range page {
				if !yield(pair) {
					return
				}
			}
		}
	}
}

// roundedKeys words the report on a component with numbers for keys, if its program rounds as format 1 did.
func (l *Ledger) roundedKeys(c int, rounds bool) string {
	if !rounds || l.Graph.Components[c].Edge != shape.Inner {
		return ""
	}
	for pair := range l.eachState(c) {
		if key, isOwners := l.Graph.Components[c].FormerKey(string(pair.Key)); isOwners && former.MayBeRounded(key) {
			return fmt.Sprintf("keys such as %q may be made by fixed, which now rounds halves away from zero: "+
				"if so, a reading such as 21.25 now counts under 21.3, and what it has added so far stays under 21.2", key)
		}
	}
	return ""
}

// fullWindow words the report on a window that may have dropped values for want of room, which earlier formats did not note.
func (l *Ledger) fullWindow(c int) string {
	if l.Graph.Components[c].Kind != "window" {
		return ""
	}
	for pair := range l.eachState(c, ':') {
		if pair.Key[0] == ':' && former.MayHaveSpilled(pair.Value) {
			return "the earlier release may have had no room for all that belongs in this window: if so, its lists can lack values until those would have left it"
		}
	}
	return ""
}

// unreadPayloads words the report on a device that has not run since its last edit, while payloads wait for it.
func (l *Ledger) unreadPayloads(c int) string {
	component, node := &l.Graph.Components[c], l.Graph.Nodes[c]
	isDevice := (component.Edge == shape.Source || component.Edge == shape.Effect) && component.KindNeed() == ""
	if !isDevice || node.Inbox == graph.None || l.Accounts[c].Begun || !l.HasWaiting(node.In+node.Ins-1) {
		return ""
	}
	return "payloads that wait for it may be from before its last edit, and are read as it now says: if that edit changed where they come from, check its next values"
}

// orphans reports the keys of a component's state that no value can reach any more, since they were made from -0.0.
func (l *Ledger) orphans(c int) (reports []record.Failure) {
	name, found := l.Graph.Components[c].Name, 0
	for pair := range l.eachState(c) {
		if !former.HasSignedZero(pair.Key) || !l.isOrphan(c, string(pair.Key)) {
			continue
		}
		if found++; found <= maxOrphanReports {
			reports = append(reports, record.Failure{Component: name, Cause: fmt.Sprintf("the key %q seems to be made from -0.0, which no longer has a sign: "+
				"if so, such values now count under the key for 0, and its state stays unused (see `bodyline show %s`)", pair.Key, name)})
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
