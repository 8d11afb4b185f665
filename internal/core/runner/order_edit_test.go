package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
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
			o.sites[0].Hold([]int{on, gate})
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
		var last ledger.Origin
		for _, last = range w.saved.Read(outbox, w.saved.Flows[outbox].Head, 1, nil)[0].Runs() {
			continue
		}
		if born := time.Duration(last.Born() - trialStart); born != want {
			t.Errorf("%s: it ages from %v, not %v", source, born, want)
		}
	}
}

func TestAGateGetsTheLastMessageOfAnMQTTInThoughNoticesFollowedIt(t *testing.T) {
	const inputs = `input "door" { type = string }; mqtt_in "armed" {; broker = "mqtt://hub.example"; topic = "a"; type = bool;};`
	o := newOwner(t, inputs)
	armed, _ := o.saved.Graph.Index("armed")
	send := ledger.Send{Sender: o.saved.View.Tenures["armed"].ID, TypeTag: ledger.TypeTag(o.saved.Graph.Components[armed].Inbox), First: 1, Count: 2}
	for _, text := range []string{`{"payload":"true","topic":"a"}`, `{"payload":"","request":"Y2F1Z2h0IHVw"}`} {
		data, err := o.config.Instances[armed].Inbox.FromJSON(nil, []byte(text))
		o.must(err)
		send.Values = wire.AppendBytes(send.Values, data)
	}
	o.propose(send.Append(nil), nil)
	o.runUntil(o.now)
	o.put(inputs + `gate "g" {; from = door; by = armed;}; output "alarm" { from = g }`)
	o.tell("door", `"burglar"`)
	o.shows("alarm", `"burglar"`)
}
