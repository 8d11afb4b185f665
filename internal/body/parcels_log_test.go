package body

import "testing"

func TestPiecesSlowDownOnlyWhileThatCanSaveAHoldersStock(t *testing.T) {
	const seat, retired = 99, 1000
	room := int64(Tuning{}.withDefaults().stockBytes())
	for name, c := range map[string]struct {
		missed                  int64
		match                   uint64
		standby, stalled, slows bool
	}{
		"with room to spare":  {missed: room / 4},
		"filling":             {missed: room / 2, match: retired - 1, slows: true},
		"caught up":           {missed: room / 2, match: retired},
		"past helping":        {missed: room},
		"no holder":           {missed: room / 2, standby: true},
		"with a stalled disk": {missed: room / 2, stalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			l, p := newSolo(t, `input "in" { type = int }`).member.leader, &peer{}
			if p.greeting.Started = c.stalled; !c.standby {
				l.saved.View.Holders.Voters = append(l.saved.View.Holders.Voters, seat)
			}
			l.retiredIndex = retired
			l.downlinks = append(l.downlinks, &downlink{line: line{peer: p}, stocked: seat, missedBytes: c.missed})
			if slows := l.crowds(seat, c.match); slows != c.slows {
				t.Errorf("pieces slow down: %v", slows)
			}
		})
	}
}
