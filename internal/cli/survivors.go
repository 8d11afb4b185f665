package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// logEnds gives, by name, how far the survivors of a lost majority go.
func logEnds(s *api.Status) map[string]replica.Position {
	ends := map[string]replica.Position{}
	for _, m := range s.Members {
		if m.Log != nil {
			ends[m.Name] = replica.Position(*m.Log)
		}
	}
	return ends
}

// furtherThan names those whose logs go on past an end, which may be nil.
func furtherThan(end *api.LogEnd, others map[string]replica.Position) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(others)), func(name string) bool {
		return end == nil || !replica.Position(*end).Before(others[name])
	})
}

// blindHolder names the member that keeps a sealed copy, unless there is none or the owner has given it up.
func blindHolder(v *view.View, without []string) string {
	for _, m := range v.Members {
		if m.Blind && m.ReplicaID != 0 && !slices.Contains(without, m.Name) {
			return m.Name
		}
	}
	return ""
}

func sealedRemedy(v *view.View, blind string) string {
	return fmt.Sprintf("restore the sealed copy, with `bodyline backup FILE --body %s` on %s and then `bodyline recover FILE --identity KEY --dir NEW`, "+
		"where KEY is a backup key or this host's folder", v.Body, blind)
}

// checkFurthest refuses a recovery from a log that ends before another survivor's. A blind holder answers no command,
// so the two hosts must have met since that log's last entry, unless nothing could be saved without this one.
func checkFurthest(v *view.View, self ident.Key, end replica.Position, seen map[string]replica.Position, blind string) error {
	further := furtherThan(new(api.LogEnd(end)), seen)
	if len(further) > 0 {
		remedy := "recover there"
		if !slices.ContainsFunc(further, func(name string) bool { return name != blind && !seen[name].Before(seen[blind]) }) {
			remedy = sealedRemedy(v, blind)
		}
		return fmt.Errorf("nothing was changed: this host has less than %s; %s, or if that is gone too, add --without %s", list(further), remedy, strings.Join(further, ","))
	}
	member, needed := v.MemberByKey(self), v.Needed()
	alone := member != nil && len(needed.Outgoing) == 0 && slices.Equal(needed.Voters, []uint64{member.ReplicaID})
	if blind == "" || alone || seen[blind] == end {
		return nil
	}
	return fmt.Errorf("nothing was changed: %s may have saved values that this host lacks; run this host until its status shows %[1]s up, and try again; "+
		"or %s; or if %[1]s is gone too, add --without %[1]s", blind, sealedRemedy(v, blind))
}
