package coop

import (
	"flag"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/year"
)

var yearStories = flag.Bool("year-stories", false, "play the yearly model's stories on real hosts, which takes ten minutes with -parallel 30")

// modelHome is a home of package year, on real hosts.
type modelHome struct {
	// members are those at home, in the order of their joins.
	members []*Device
	all     map[string]*Device
	// absent has the step by which each has gone.
	absent map[*Device]string
}

func newModelHome(t *testing.T, names []string) *modelHome {
	h := &modelHome{all: map[string]*Device{}, absent: map[*Device]string{}}
	for _, name := range names {
		d, offers := Mains(t, name), everything
		if h.all[name] = d; name == "coop" {
			d.Impose("link", "20ms")
			openOffice(d, VacantAddr(t)).enrol("maple", h.members[0])
			continue
		}
		if year.Portable(name) {
			d.WithBattery()
		}
		if !year.Stores(name) {
			offers = "sensor,display"
		}
		if !year.Listens(name) {
			d.Listen = "none"
		}
		if h.members = append(h.members, d); len(h.members) == 1 {
			d.Found(offers).Do("deploy", Sums)
		} else {
			d.Join(h.members[0], offers)
		}
	}
	return h
}

func (h *modelHome) happen(verb string, d *Device) {
	switch verb {
	case "sleep":
		d.Host.Stop()
	case "vanish":
		d.Freeze()
	case "halt":
		d.ShutDown()
	case "unplug":
		d.Kill()
	case "wake":
		h.wake(d)
		return
	}
	h.absent[d] = verb
}

func (h *modelHome) wake(d *Device) {
	switch h.absent[d] {
	case "vanish":
		d.Signal(syscall.SIGCONT)
	case "sleep":
		d.Run()
	default:
		if d.OnBoard(""); year.Portable(d.Name) {
			d.WithBattery()
		}
		d.Run()
	}
	delete(h.absent, d)
}

// saves reports whether any member that is up can have a value saved.
func (h *modelHome) saves() bool {
	return slices.ContainsFunc(h.members, func(d *Device) bool {
		return h.absent[d] == "" && Attempt(d.T, "1\n", "send", "numbers", "--timeout", "1s", "--dir", d.Dir).Status == 0
	})
}

// The stories are about times, so this is a measurement, and no part of the checks.
func TestRealHostsAnswerTheYearlyModelsStories(t *testing.T) {
	if !*yearStories {
		t.Skip("it needs -year-stories")
	}
	for _, story := range year.Stories() {
		t.Run(story.Name, func(t *testing.T) {
			t.Parallel()
			home, answers := newModelHome(t, strings.Fields(story.Home)), ""
			time.Sleep(45 * time.Second)
			for _, step := range story.Steps {
				verb, name, _ := strings.Cut(step, " ")
				switch wait, err := time.ParseDuration(step + "s"); {
				case err == nil:
					time.Sleep(wait)
				case step != "?":
					home.happen(verb, home.all[name])
				case home.saves():
					answers += "+"
				default:
					answers += "-"
				}
			}
			if answers != story.Answers {
				t.Errorf("real hosts said %s, and the story has %s", answers, story.Answers)
			}
		})
	}
}
