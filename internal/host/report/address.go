package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func describeAddress(s body.Status) *api.Address {
	setting := s.View.Address()
	if setting == (view.Address{}) {
		return nil
	}
	a := &api.Address{IP: setting.IP, Name: setting.Name, Members: []api.AddressMember{}}
	for _, m := range s.View.Members {
		offer, heard := s.Address.Offers[m.ID]
		if !heard {
			continue
		}
		member := api.AddressMember{Name: m.Name, Reason: offer.Unable, MQTT: offer.Ports.MQTT, Webhooks: offer.Ports.Webhooks, Page: offer.Ports.Page}
		if setting.IP == "" {
			member.Reason = offer.Nameless
		} else if offer.Isolation != 0 && m.ID != s.Address.Appointed {
			member.Reason = "no other member answers it on that network"
		}
		if offer.For != setting {
			member = api.AddressMember{Name: m.Name, Reason: "it has not looked at the setting yet"}
		} else if m.ID == s.Address.Appointed && s.Majority {
			if a.Stranger = offer.Stranger; offer.Holds {
				a.Owner = m.Name
			}
		}
		if m.ID == s.Address.Answers && s.Majority {
			a.Answers = m.Name
		}
		member.Able, member.Reason = member.Reason == "", news.OneLine(member.Reason)
		a.Members = append(a.Members, member)
	}
	return a
}

func addressTroubles(s body.Status) (list []api.Trouble) {
	a := describeAddress(s)
	if a == nil || !s.Majority {
		return nil
	}
	add := func(advice, summary string, args ...any) {
		list = append(list, api.Trouble{Kind: api.BadAddress, Count: 1, Summary: fmt.Sprintf(summary, args...), Advice: advice})
	}
	what, meanwhile := a.Name, ""
	if a.IP != "" {
		if what = s.View.Address().Prefix().Addr().String(); a.Answers != "" {
			meanwhile = "; meanwhile devices can use " + a.Name
		}
	}
	able := slices.DeleteFunc(slices.Clone(a.Members), func(m api.AddressMember) bool { return !m.Able })
	looked := !slices.ContainsFunc(s.View.Members, func(m view.Member) bool {
		offer, heard := s.Address.Offers[m.ID]
		return heard && offer.For != s.View.Address()
	})
	if a.Stranger != "" {
		add("give that device another address, or choose a free one with `bodyline set address`"+meanwhile, "another device (%s) uses %s, so the Body leaves that address alone", a.Stranger, what)
	}
	if len(able) == 0 && looked {
		add("`bodyline status` says what each lacks"+meanwhile, "no host in reach can serve at %s", what)
	}
	for service, portsOf := range []func(api.AddressMember) string{
		func(m api.AddressMember) string { return m.MQTT },
		func(m api.AddressMember) string { return m.Webhooks },
		func(m api.AddressMember) string { return m.Page },
	} {
		var each []string
		for _, m := range able {
			each = append(each, m.Name+" has "+cmp.Or(portsOf(m), "none"))
		}
		if slices.ContainsFunc(able, func(m api.AddressMember) bool { return portsOf(m) != portsOf(able[0]) }) {
			add("give those hosts the same "+[]string{"--mqtt", "--webhooks", "--listen"}[service]+" port",
				"a move of %s would change the port for %s: %s", what, []string{"MQTT", "webhooks", "the page"}[service], strings.Join(each, "; "))
		}
	}
	return list
}
