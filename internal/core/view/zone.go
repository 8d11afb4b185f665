package view

import "github.com/hearthnet/bodyline/internal/core/version"

// ZoneRulesSince is the first language whose programs have them.
const ZoneRulesSince version.Number = 5

// ZoneRules are those of one time zone, as a TZif file from one release of the IANA database.
type ZoneRules struct {
	Name    string `json:"name"`
	Release string `json:"release"`
	TZif    []byte `json:"tzif"`
	// Since is the first epoch that has had them.
	Since uint64 `json:"since,omitempty" since:"5"`
}
