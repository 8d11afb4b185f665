package report

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/hooktally"
)

// BadTokens puts a host's tallies of webhooks without a good token into words.
func BadTokens(tallies []hooktally.Tally) (list []api.Trouble) {
	for _, t := range tallies {
		input := t.Last.Component
		list = append(list, api.Trouble{
			Kind: record.Failed, Component: input, Count: t.Count,
			Summary: fmt.Sprintf("this host has refused %s for %s, for a wrong or revoked token; the last came from %s at %s",
				english.Plural(int(t.Count), "webhook", ""), input, t.Last.Cause, t.At.UTC().Format(time.RFC3339)),
			Advice: fmt.Sprintf("if that device is yours, give it the token from `bodyline token issue %[1]s --role hook`; then run `bodyline dismiss %[1]s` on this host", input),
		})
	}
	return list
}
