package year

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// cause says why a host is away.
type cause string

const (
	sleep  cause = "sleep"  // it hands over, and keeps its memory
	vanish cause = "vanish" // it falls silent, and keeps its memory
	halt   cause = "halt"   // it shuts down cleanly
	unplug cause = "unplug"
	die    cause = "die"  // its disk is lost, and it returns with a new one
	dark   cause = "dark" // the home has no power, and so no network
)

// event begins or ends an absence.
type event struct {
	at    time.Duration
	host  int
	cause cause
	ends  bool
}

type schedule struct {
	*rand.Rand
	span   time.Duration
	events []event
}

func drawSchedule(names []string, span time.Duration, seed uint64, churn bool) []event {
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 0)), span: span}
	if churn {
		s.churn(names)
	} else {
		s.mishaps(names)
		s.days(names)
	}
	slices.SortStableFunc(s.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return s.events
}

func (s *schedule) away(host int, why cause, from, to time.Duration) {
	if from < to {
		s.events = append(s.events, event{from, host, why, false}, event{to, host, why, true})
	}
}

func hours(h float64) time.Duration { return time.Duration(h * float64(time.Hour)) }

func (s *schedule) between(early, late float64) time.Duration {
	return hours(early + s.Float64()*(late-early))
}

// about draws a time with this mean. A very long one is cut short, so that sums do not overflow.
func (s *schedule) about(mean time.Duration) time.Duration {
	return time.Duration(min(s.ExpFloat64()*float64(mean), float64(s.span)))
}

func (s *schedule) every(mean time.Duration, do func(at time.Duration)) {
	for at := s.about(mean); at < s.span; at += s.about(mean) {
		do(at)
	}
}

// mishaps reboots each host monthly in the small hours, unplugs it twice a year and kills it once in a decade. The power fails four times a year.
// The way to a remote holder is cut monthly for about an hour, and nobody unplugs it.
func (s *schedule) mishaps(names []string) {
	for host, name := range names {
		s.every(Year/12, func(at time.Duration) {
			at = at.Truncate(day) + s.between(3, 5)
			s.away(host, halt, at, at+time.Minute)
		})
		if isA(name, "coop") {
			s.uplinkCuts(host)
		} else {
			s.every(Year/2, func(at time.Duration) { s.away(host, unplug, at, at+s.about(4*time.Hour)) })
		}
		s.every(10*Year, func(at time.Duration) { s.away(host, die, at, at+2*day) })
	}
	s.every(Year/4, func(at time.Duration) {
		end := at + s.about(time.Hour)
		for host, name := range names {
			if s.away(host, dark, at, end); isA(name, "coop") {
				s.away(host, vanish, at, end+routerTime)
			}
		}
	})
}

// routerTime passes after a power cut before the uplink is back.
const routerTime = 3 * time.Minute

func (s *schedule) uplinkCuts(remote int) {
	s.every(Year/12, func(at time.Duration) { s.away(remote, vanish, at, at+s.about(time.Hour)) })
}

// churn has four absences in ten be sleeps, three silences, two pulled plugs and one a dead disk.
func (s *schedule) churn(names []string) {
	causes := []cause{sleep, sleep, sleep, sleep, vanish, vanish, vanish, unplug, unplug, die}
	for host, name := range names {
		if isA(name, "coop") {
			s.uplinkCuts(host)
			continue
		}
		for at := s.about(5 * time.Minute); at < s.span; at += s.about(5 * time.Minute) {
			from := at
			at += s.about(time.Minute)
			s.away(host, causes[s.IntN(len(causes))], from, at)
		}
	}
}

// spell is a part of a day.
type spell struct{ from, to time.Duration }

// routine is one person's day. They are out for one spell, and at their desk for another. Either may be empty.
type routine struct {
	out, desk spell
	bedtime   time.Duration
}

// days plays two people, who own the portables whose names end in 1 and 2. They take those on three weeks of holiday a year.
func (s *schedule) days(names []string) {
	left, how := make([]time.Duration, len(names)), slices.Repeat([]cause{vanish}, len(names))
	for n := range int(s.span/day) + 30 {
		if date := n % 365; date >= 200 && date < 214 || date >= 355 && date < 362 {
			continue
		}
		midnight, outing, bedtime := time.Duration(n)*day, s.Float64() < 0.6, s.between(22, 23.5)
		for _, person := range []string{"1", "2"} {
			r := s.routine(n%7 >= 5, outing, bedtime)
			for host, name := range names {
				if !Portable(name) || !strings.HasSuffix(name, person) {
					continue
				}
				for _, awake := range s.uses(name, r) {
					if awake.from < awake.to {
						s.away(host, how[host], left[host], midnight+awake.from)
						if left[host], how[host] = midnight+awake.to, vanish; isA(name, "laptop") && s.IntN(5) > 0 {
							how[host] = sleep
						}
					}
				}
			}
		}
	}
}

func (s *schedule) routine(weekend, outing bool, bedtime time.Duration) routine {
	r := routine{out: spell{hours(12), hours(12)}, desk: spell{hours(9), hours(17)}, bedtime: bedtime}
	switch {
	case weekend:
		if r.desk = (spell{s.between(9, 10), s.between(10, 12)}); outing {
			r.out = spell{hours(13), hours(17)}
		}
	case s.Float64() < 0.7:
		r.out, r.desk = spell{s.between(7.75, 8.25), s.between(17, 18)}, spell{}
	}
	return r
}

// uses lists when a portable is awake at home. A tablet always is while it is there, and a phone for a quarter of the waking day.
func (s *schedule) uses(name string, r routine) (spells []spell) {
	switch {
	case isA(name, "tablet"):
		return []spell{{0, r.out.from}, {r.out.to, day}}
	case isA(name, "laptop"):
		spells = []spell{{r.desk.from, time.Duration(float64(r.desk.to) * (0.97 + 0.06*s.Float64()))}}
		if s.Float64() < 0.8 {
			spells = append(spells, spell{s.between(18.5, 20), r.bedtime - s.between(0, 1)})
		}
		return spells
	}
	for _, home := range []spell{{hours(7), r.out.from}, {r.out.to, r.bedtime}} {
		for at := home.from + s.about(30*time.Minute); at < home.to; at += s.about(30 * time.Minute) {
			from := at
			at += s.about(10 * time.Minute)
			spells = append(spells, spell{from, min(at, home.to)})
		}
	}
	return spells
}
