package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestAnEditDoesNotLetAGateJudgeByWhatCameLater(t *testing.T) {
	alarm := func(start string) string {
		return `input "door" { type = string }; variable "armed" { start = ` + start + ` }; map "on" {; from = armed; to = value;};
			gate "g" {; from = door; by = on;}; output "alarm" { from = g }`
	}
	for _, asleep := range []string{"g", "on"} {
		o := newOwner(t, alarm("false"))
		if o.sleep(asleep); asleep == "on" {
			gate, _ := o.saved.Graph.Index("g")
			on, _ := o.saved.Graph.Index("on")
			o.pause(on, gate)
		}
		for _, event := range [][2]string{{"door", `"owner"`}, {"armed", "true"}, {"door", `"burglar"`}} {
			o.now += int64(2 * time.Second)
			o.tell(event[0], event[1])
		}
		o.asleep = ""
		o.put(alarm("true"))
		o.shows("alarm", `"burglar"`)
	}
}

func TestALateTimerKnowsOfLaterValuesThroughAnElection(t *testing.T) {
	o := newOwner(t, `input "in" { type = int }; input "other" { type = int }; map "ten" {; from = in; to = value * 10;};
		delay "soon" {; from = in; for = "1s";}; delay "late" {; from = ten; for = "4s";};
		debounce "calm" {; from = [soon, late]; for = "2s";}; output "out" { from = calm }`)
	o.sleep("in")
	o.tell("in", "1")
	o.now += int64(9 * time.Second)
	o.tell("other", "0")
	o.restart()
	o.sleep("")
	o.live(o.now + int64(time.Minute))
	o.shows("out", "1 10")
}

func TestAnActionAgesFromItsOwnOriginUnlessAClockSpokeOfThePresent(t *testing.T) {
	const act = `exec "act" {; command = ["true"]; from = `
	for source, want := range map[string]time.Duration{
		`input "in" { type = int }; debounce "d" {; from = in; for = "1s";};` + act + `d;}`: time.Second,
		`input "in" { type = int }; interval "i" { every = "1m" };` + act + `i;}`:           time.Hour,
	} {
		w := startWorld(t, source)
		w.sendAt(0, 1)
		w.rest()
		w.now += int64(time.Hour)
		w.replan(1)
		w.rest()
		outbox := w.saved.Graph.Outbox("act")
		var last record.Origin
		for _, last = range w.saved.Read(outbox, w.saved.Flows[outbox].Head, 1, nil)[0].Runs() {
			continue
		}
		if born := time.Duration(last.Birth.At - trialStart); born != want {
			t.Errorf("%s: it ages from %v, not %v", source, born, want)
		}
	}
}

func TestAGateGetsTheLastMessageOfAnMQTTInThoughNoticesFollowedIt(t *testing.T) {
	const inputs = `input "door" { type = string }; mqtt_in "armed" {; broker = "mqtt://hub.example"; topic = "a"; type = bool;};`
	for notice, former := range map[string]bool{`{"payload":"","request":"Y2F1Z2h0IHVw"}`: true, `{"payload":"false","topic":"b","notice":"stray message"}`: false} {
		o := newOwner(t, `input "door" { type = string }`)
		if former {
			o.putFormer(inputs, true)
		} else {
			o.put(inputs)
		}
		o.hear("armed", `{"payload":"true","topic":"a"}`, notice)
		o.put(inputs + `gate "g" {; from = door; by = armed;}; output "alarm" { from = g }`)
		o.tell("door", `"burglar"`)
		o.shows("alarm", `"burglar"`)
	}
}

// putAndPart deploys while a component sleeps, and lets that take one step before another plan.
func (o *owner) putAndPart(sources ...string) {
	for _, source := range sources {
		o.now += int64(2 * time.Second)
		o.put(source)
	}
	o.asleep = ""
	o.replan(1)
	s := o.sites[0]
	pass(&s.up, len(s.up))
	s.pump()
	pass(&s.down, len(s.down))
	for range 3 {
		s.Round(o.now)
		pass(&s.up, len(s.up))
		if o.save(o.last()); s.steps > 0 {
			break
		}
		pass(&s.down, len(s.down))
	}
	o.sleep("")
}

func TestASlotFollowsAnEditOnceTheValuesThatWaitedForItAreTaken(t *testing.T) {
	alarm := func(armed string) string {
		return `input "door" { type = int }; variable "mode" { start = 0 }; map "armed" {; from = mode; to = ` + armed + `;};
			gate "g" {; from = door; by = armed;}; output "alarm" { from = g };`
	}
	for _, sources := range [][]string{{alarm("value > 0")}, {alarm("value > 0"), alarm("value > 0") + `input "other" { type = int }`}} {
		o := newOwner(t, alarm("value > 1"))
		o.sleep("g")
		o.tell("mode", "1")
		o.tell("door", "1")
		o.putAndPart(sources...)
		o.tell("door", "2")
		o.shows("alarm", "2")
	}
}

func TestAPresentValueFollowsOlderValuesAndGoesBeforeNewerOnes(t *testing.T) {
	lamp := func(from string) string {
		return `input "wall" { type = int }; variable "master" { start = 0 }; output "lamp" { from = ` + from + ` }`
	}
	for _, parted := range []bool{false, true} {
		o := newOwner(t, lamp("wall"))
		o.sleep("lamp")
		o.tell("wall", "1", "2")
		o.tell("master", "3")
		o.put(lamp("[wall, master]"))
		o.tell("wall", "4")
		o.tell("master", "5")
		if parted {
			o.putAndPart()
		}
		o.sleep("")
		o.shows("lamp", "1 2 3 4 5")
	}
}

func TestNowDoesNotGoBackAfterAPresentValue(t *testing.T) {
	const power = `input "watts" { type = int }; changed "power" { from = watts }; map "near" {; from = power; to = value;};`
	for _, replans := range []bool{false, true} {
		o := newOwner(t, power)
		o.tell("watts", "1")
		o.sleep("power")
		o.tell("watts", "2")
		o.now += int64(4 * time.Second)
		o.put(power + `fold "meter" {; from = near; start = now; next = now; emit = state >= previous;}; output "out" { from = meter }`)
		if replans {
			o.replan(1)
		}
		o.pause()
		o.runUntil(o.now)
		o.shows("out", "true true")
	}
}

func TestANewCombineDoesNotGoBackToValuesThatAreOnTheirWay(t *testing.T) {
	const levels = `variable "level" { start = 1 }; variable "other" { start = 0 }; map "far" {; from = level; to = value;};`
	o := newOwner(t, levels)
	o.sleep("far")
	o.tell("level", "2", "3", "4")
	o.put(levels + `combine "both" {; from = { a = far, b = other };}; map "a" {; from = both; to = value.a;}; output "out" { from = a }`)
	o.sleep("")
	o.shows("out", "2 3 4")
}

func TestALateClockDoesNotMakeTheBacklogBehindItSeeThePresent(t *testing.T) {
	o := newOwner(t, `input "door" { type = bool }; interval "tick" { every = "1m" }; map "on" {; from = tick; to = true;};
		gate "g" {; from = door; by = on;}; held "open" {; from = g; for = "10m";}; map "one" {; from = open; to = 1;}; output "out" { from = one }`)
	o.without()
	o.without("tick", "on", "g", "open")
	for _, open := range []string{"true", "false", "true", "false"} {
		o.now += int64(15 * time.Minute)
		o.tell("door", open)
	}
	o.now += int64(time.Hour)
	o.without()
	o.shows("out", "1 1")
}
