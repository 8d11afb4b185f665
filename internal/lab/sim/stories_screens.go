package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// screensSource counts the values of an input. Hosts offer what door and ticker need, but only a screen what recipe does.
const screensSource = `
fold "rings" {
  from  = %s
  start = 0
  next  = state + 1
}
display "door" {
  from   = rings
  keep   = 10000000
  prefer = ["hall", "kitchen"]
}
display "recipe" {
  from  = rings
  keep  = 10000000
  needs = ["kitchen"]
}
display "ticker" {
  from = rings
  keep = 2
}
display "chime" { from = rings }
`

// screenLease is how long a host bears with a silent tab.
const screenLease = 3500 * ms

// tab is a browser that is a screen, together with its host's care for it.
type tab struct {
	client
	name   string
	caller *body.Caller
	screen *body.Screen
	// visits counts its sessions, so that what an ended one was sent is told apart.
	visits         int
	closed, frozen bool
	// unread is what has been sent to it while it is frozen.
	unread []func()
}

// screens closes and freezes tabs, first in a Body at peace, where that must take no plan, and then in chaos.
func (w *world) screens() {
	tabs := []*tab{w.pair("phone"), w.pair("fridge", "kitchen"), w.pair("hall")}
	w.checker.Displays("door", history.Display{Needs: []string{"display"}})
	w.checker.Displays("recipe", history.Display{Needs: []string{"display", "kitchen"}})
	w.checker.Displays("ticker", history.Display{Needs: []string{"display"}, Lossy: true})
	w.checker.Displays("chime", history.Display{Needs: []string{"display"}, Lossy: true})
	w.remarks = fmt.Sprintf(screensSource, w.workload.Components[w.workload.Inputs[0]].Name)
	w.deploy()
	w.settle()
	for _, t := range tabs {
		w.every(300*ms, t.tend)
	}
	w.awaitScreens("hall", "fridge")

	epoch := w.newest.Plan.Epoch
	tabs[2].close()
	w.awaitScreens("fridge", "fridge")
	tabs[1].freeze()
	w.awaitScreens("phone", "")
	tabs[0].close()
	w.awaitScreens("", "")
	for _, t := range tabs {
		t.wake()
	}
	w.awaitScreens("hall", "fridge")
	if now := &w.newest.Plan; now.Epoch != epoch {
		w.fail("screens that came and went took a plan: %s", now.Cause)
	}

	restless := true
	w.every(400*ms, func() {
		if t := pick(&w.timeline, tabs...); restless {
			pick(&w.timeline, t.close, t.freeze, t.wake, t.wake)()
		}
	})
	w.chaos()
	restless = false
	for _, t := range tabs {
		t.wake()
	}
	w.recover()
	w.settle()
	w.awaitScreens("hall", "fridge")
	traffic := w.ask(body.Question{Traffic: true}).Traffic
	w.await("the screens to show all that has rung", settleLimit, func() bool {
		return !slices.ContainsFunc([]string{"door", "recipe", "ticker", "chime"}, func(display string) bool {
			highest, _ := w.checker.Shown(display)
			return highest < traffic["rings"].Out
		})
	})
	for _, t := range tabs {
		t.close()
	}
}

// awaitScreens waits until the leader has door and recipe on those screens, or on none.
func (w *world) awaitScreens(door, recipe string) {
	w.await(fmt.Sprintf("door on %q and recipe on %q", door, recipe), history.RecoveryLimit, func() bool {
		p := w.leader().process
		if p == nil || p.member.Program() == nil {
			return false
		}
		status := p.member.Status()
		on := func(display string) string {
			if holder := status.Screens.Holder(display); holder != nil {
				return holder.Name
			}
			return ""
		}
		c, _ := p.member.Program().Index("recipe")
		refused := slices.ContainsFunc(status.Screens.Refusals(status.View, p.member.Program().Graph), func(r view.Refusal) bool { return slices.Contains(r.Components, c) })
		return on("door") == door && on("recipe") == recipe && refused == (recipe == "")
	})
}

func (w *world) pair(name string, words ...string) *tab {
	token := view.Token{Name: view.PersonPrefix + name, Secret: ident.Sum([]byte(name)), Role: view.FamilyRole, Offers: append(words, "display"), Issuer: w.inviter}
	w.checker.Pairs(name, token.Offers...)
	w.chores++
	w.command(record.Command{Grant: &token}, func(record.Result) { w.chores-- })
	return &tab{client: client{world: w}, name: name, caller: &body.Caller{Credential: view.Credential{Token: token.Secret}}}
}

// tend moves the tab to another host if its own is of no use.
func (t *tab) tend() {
	if t.closed || t.frozen || !t.lost() && !t.via.paused && t.via.member.Status().Majority {
		return
	}
	t.leave()
	if t.moveOn(); t.via == nil {
		return
	}
	via, visit := t.via, t.visits
	via.do(func() {
		screen, err := via.member.OpenScreen(t.caller, func(scene body.Scene) { t.receive(via, visit, scene) })
		if t.visits != visit && err == nil {
			via.member.CloseScreen(screen)
		} else if t.visits == visit && err != nil {
			t.via = nil
		} else if t.visits == visit {
			t.screen = screen
		}
	})
}

// leave ends its session, as the host does when the connection closes or the lease runs out.
func (t *tab) leave() {
	if via, screen := t.via, t.screen; screen != nil {
		via.do(func() { via.member.CloseScreen(screen) })
	}
	t.via, t.screen, t.visits = nil, nil, t.visits+1
}

func (t *tab) close() {
	t.trace(t.name, "is closed")
	t.closed, t.frozen, t.unread = true, false, nil
	t.leave()
}

func (t *tab) freeze() {
	t.trace(t.name, "freezes")
	t.frozen = true
	visit := t.visits
	t.after(screenLease, func() {
		if t.frozen && t.visits == visit {
			t.leave()
		}
	})
}

// wake has it show and confirm all that it was sent, however long ago. A real tab would not, but no promise may rest on its clock.
func (t *tab) wake() {
	t.trace(t.name, "is open")
	unread := t.unread
	t.closed, t.frozen, t.unread = false, false, nil
	for _, read := range unread {
		read()
	}
}

func (t *tab) receive(via *process, visit int, scene body.Scene) {
	if scene.Values == nil || t.visits != visit {
		return
	}
	held, screen := scene.Held[0], t.screen
	read := func() {
		for _, v := range scene.Values {
			count, err := value.IntType.Decode(v.Encoded)
			t.must(err)
			t.trace(t.name, "shows", held.Display, v.Seq, "in tenure", held.Tenure, v.Again, v.Missed)
			t.checker.Saw(history.Sight{Screen: t.name, Display: held.Display, Tenure: held.Tenure, Seq: v.Seq, Count: uint64(count.Int()), Again: v.Again, Missed: v.Missed})
		}
		shown := &record.Shown{Tenure: held.Tenure, Seq: scene.Values[len(scene.Values)-1].Seq}
		t.after(t.between(0, 30*time.Millisecond), func() {
			via.do(func() { screen.Confirm(shown.Tenure, shown.Seq) })
			t.tryFence(held.Display, shown)
		})
	}
	if t.frozen {
		t.unread = append(t.unread, read)
	} else {
		read()
	}
}

// tryFence goes round a host's own check, if it is known that a later tenure has been saved.
func (t *tab) tryFence(display string, shown *record.Shown) {
	p := t.usefulHost()
	if p == nil || !slices.ContainsFunc(p.member.Status().Screens.Held, func(h screen.Held) bool { return h.Display == display && h.Tenure > shown.Tenure }) {
		return
	}
	p.do(func() {
		p.member.SubmitFor(t.caller, record.Command{Shown: shown}, func(_ record.Result, err *body.Error) {
			if t.result.Faults["late confirmation"]++; err == nil {
				t.checker.Report(history.WrongHost, "%s confirmed number %d of %s after it had lost that", t.name, shown.Seq, display)
			}
		})
	})
}
