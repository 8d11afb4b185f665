package api

import (
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host"
)

// explainAbsences says why each member that is down could not be dialled, once that costs the majority.
func explainAbsences(report *protocol.Status, b *host.Body) {
	if report.Majority {
		return
	}
	problems := map[string]string{}
	for _, link := range b.Links() {
		problems[link.Key.String()] = link.Problem
	}
	for i := range report.Members {
		if m := &report.Members[i]; !m.Up {
			m.Problem = problems[m.Key]
		}
	}
}
