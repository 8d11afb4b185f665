// Package year plays made-up households through many years, and says for how much of the time their Bodies are down.
//
// Who holds and who is a sleeper is decided by the product's own holders.Steward. Elections, roll calls and farewells
// are modelled, and take no time, but a leader that needs the remote holder after an outage first fetches its log. Nobody vouches.
// stories.txt has what real hosts answered in the same situations.
// Every schedule is an assumption, and none was measured in a home.
//
// A member's name says what it is. A server or a pi stays on and offers storage, and a board stays on and offers none.
// A laptop, a tablet and a phone have batteries, the last two only dial out, and a phone offers no storage. A coop is a remote holder.
package year

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	day = 24 * time.Hour
	// Year leaves out leap days.
	Year = 365 * day
)

// Homes lists the members of the households that the manual speaks of.
var Homes = []string{
	"server laptop1 laptop2 phone1 phone2",
	"server laptop1 laptop2 tablet1 tablet2",
	"server pi laptop1 phone1",
	"server pi laptop1 laptop2 tablet1 tablet2",
	"board1 board2 board3 laptop1 laptop2 phone1",
	"server pi1 pi2 laptop1 laptop2 phone1",
	"server laptop1 laptop2 phone1 phone2 coop",
	"server pi laptop1 phone1 coop",
	"board1 board2 board3 laptop1 laptop2 phone1 coop",
}

// Options choose what the hosts know of themselves, and how they live.
type Options struct {
	// Unannounced has no machine stop its host before it shuts down, and Unrecognised has none tell of its battery or its sleep.
	Unannounced, Unrecognised bool
	// OneSeat is the owner's choice of one holder. The Body is recovered when a dead holder's replacement comes.
	OneSeat bool
	// Churn has each host at home leave about every five minutes, for about one, in place of all other absences.
	Churn bool
}

// Result is a home's time down, in percent of the time that it had power.
type Result struct {
	// Waiting is the part of Down in which a majority ran, and waited after a reboot.
	Down, Waiting float64
}

// Live plays a home of three or more members through a span, by a schedule that the seed draws.
func Live(home string, span time.Duration, seed uint64, options Options) Result {
	names := strings.Fields(home)
	b := newBody(names, options)
	for _, e := range drawSchedule(names, span, seed, options.Churn) {
		if e.at < span {
			b.runTo(e.at)
			b.happen(e)
		}
	}
	b.runTo(span)
	percent := func(d time.Duration) float64 { return 100 * float64(d) / float64(span-b.dark) }
	return Result{Down: percent(b.down), Waiting: percent(b.waiting)}
}

// Tell plays steps such as "halt pi", "wake pi" or a number of seconds. At each "?" it notes "+" if the Body serves, and otherwise "-".
func Tell(home string, steps []string) (answers string, err error) {
	names := strings.Fields(home)
	b := newBody(names, Options{})
	for _, step := range steps {
		verb, name, _ := strings.Cut(step, " ")
		host, how := slices.Index(names, name), cause(verb)
		switch wait, err := time.ParseDuration(step + "s"); {
		case err == nil:
			b.runTo(b.now + wait)
		case step == "?" && b.leader != nil:
			answers += "+"
		case step == "?":
			answers += "-"
		case host < 0 || verb != "wake" && !slices.Contains([]cause{sleep, vanish, halt, unplug}, how):
			return "", fmt.Errorf("%q is no step", step)
		default:
			b.happen(event{host: host, cause: how, ends: verb == "wake"})
		}
	}
	return answers, nil
}

func isA(name string, kinds ...string) bool {
	return slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasPrefix(name, kind) })
}

// Portable reports whether a member of this name has a battery.
func Portable(name string) bool { return isA(name, "laptop", "tablet", "phone") }

// Stores reports whether it offers storage.
func Stores(name string) bool { return !isA(name, "board", "phone") }

// Listens reports whether it can be dialled.
func Listens(name string) bool { return !isA(name, "tablet", "phone") }
