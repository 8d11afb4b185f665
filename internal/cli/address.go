package cli

import (
	"cmp"

	"github.com/hearthnet/bodyline/api"
)

func showAddress(p *page, a *api.Address) {
	if a == nil {
		return
	}
	switch {
	case a.IP == "":
		p.line("Address\t%s, on %s", a.Name, cmp.Or(a.Answers, "NO HOST"))
	case a.Owner != "" && a.Answers != "":
		p.line("Address\t%s and %s, on %s", a.IP, a.Name, a.Owner)
	case a.Answers != "":
		p.line("Address\t%s, on NO HOST; %s, on %s", a.IP, a.Name, a.Answers)
	default:
		p.line("Address\t%s, on %s", a.IP, cmp.Or(a.Owner, "NO HOST"))
	}
	var heirs []string
	for _, m := range a.Members {
		if m.Able && m.Name != cmp.Or(a.Owner, a.Answers) {
			heirs = append(heirs, m.Name)
		}
	}
	if len(heirs) > 0 {
		p.line("\tIt can move to %s.", list(heirs))
	} else {
		p.line("\tNo other host in reach can take it.")
	}
	for _, m := range a.Members {
		if !m.Able {
			p.line("\t%s cannot have it: %s.", m.Name, m.Reason)
		}
	}
}
