package cli

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/replica"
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
