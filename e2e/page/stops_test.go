package page

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAQuickTapOnTheNextButtonIsNoDoubleClick(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir, _ := pageOf(t, "input \"armed\" { type = bool }\noutput \"out\" { from = armed }")
	// The mouse counts on from one button to the next, as it does when the clicks are a few pixels apart.
	for i, button := range []int{0, 1, 1} {
		box := Decode[struct{ X, Y float64 }](t, b.Eval(fmt.Sprintf("JSON.stringify(document.querySelectorAll('[data-name=armed] button')[%d].getBoundingClientRect())", button)))[0]
		b.Do(chromedp.MouseClickXY(box.X+5, box.Y+10, chromedp.ClickCount(i+1)))
	}
	b.Sees("[data-name=armed] output", "Saved false to armed")
	b.Sees("[data-name=armed] output", "only once")
	Values(t, dir, "out", "true", "false")
}

func TestWhyNamesValuesThatLeftByAnotherPort(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	in := func(d time.Duration) string { return time.Now().UTC().Add(d).Format("15:04") }
	b, dir, _ := pageOf(t, fmt.Sprintf(`
zone = "UTC"
input "level" { type = int }
during "night" {
  from  = level
  start = %q
  end   = %q
}
output "glow" { from = night }
changed "news" { from = level }
route "sorter" {
  from  = news
  ports = { dim = value < 10, bright = value > 90 }
}
output "lamp" { from = sorter.dim }
output "blind" { from = sorter.bright }
rate_limit "calm" {
  from   = level
  every  = "1h"
  excess = "latest"
}
output "excess" { from = calm.dropped }`, in(3*time.Hour), in(5*time.Hour)))
	Expect(t, 0, "saved", "5\n5\n50\n95", "send", "level", "--dir", dir)
	Explains(t, dir, "glow", "night: it did not pass 4 values, because they came outside its hours")
	Explains(t, dir, "lamp", "news: it did not pass 1 value, because they equalled the one before",
		"sorter: it sent 1 value to its port `bright`, which does not lead to lamp; it sent 1 value to its port `other`, which does not lead to lamp")
	Explains(t, dir, "excess", "calm: it sent 1 value to its main port, which does not lead to excess")
	b.Sees("[data-name=calm] .now", "passed 1 value in this period; 95 waits")
	b.Click(".chip[title=night]")
	b.Sees("#detail", "outside its hours")
	b.Click(".chip[title=sorter]")
	b.Sees("#detail", "Values stopit sent 1 value to its port `other`, which nothing reads")
	b.Look("ports")
}

func TestASourceShowsItsReadingAndNotItsBookkeeping(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, broker := NewBrowser(t), testbroker.Start(t)
	pi := NewDevice(t, "pi").Found("storage,network")
	pi.Deploy(fmt.Sprintf(`
mqtt_in "occupied" {
  broker       = %q
  topic        = "kitchen"
  path         = ["occupancy"]
  type         = bool
  skip_missing = true
}
output "lamp" { from = occupied }`, broker.URL))
	b.Open(Link(t, pi.Dir))
	Eventually(t, "the session is noted", func() bool { return pi.Traffic().Components["occupied"].StateBytes > 0 })
	Explains(t, pi.Dir, "lamp", "occupied: no message has come")
	b.Sees("[data-name=occupied] .now", "no reading yet")
	b.Click(".chip[title=occupied]")
	b.Sees("#detail", "no message has come")
	b.Sees("#detail", "Handled0")

	broker.Publish("kitchen", `{"battery":97}`, true)
	Explains(t, pi.Dir, "lamp", "occupied: nothing that has come to it gave a reading")
	broker.Publish("kitchen", `{"occupancy":true}`, false)
	broker.Publish("kitchen", `{"battery":96}`, false)
	broker.Publish("kitchen", `{"occupancy":"perhaps"}`, false)
	Eventually(t, "the last message has failed", func() bool { return pi.Traffic().Components["occupied"].Failed == 1 })
	b.Sees("#detail", "Handled1")
	b.Await("document.querySelector('[data-name=occupied] .now').textContent == 'true'")
	if s := Fetch[api.Values](t, "show", "occupied", "--dir", pi.Dir).Components[0]; string(s.Value) != "true" || s.Keys != nil || s.Flow.In != 2 {
		t.Errorf("show gives the value %s and the keys %s, after %d messages", s.Value, s.Keys, s.Flow.In)
	}
}

func TestAReadingHasItsTimeAndIsMarkedWhileItsSensorDoesNotRun(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	pi := NewDevice(t, "pi").Found("storage")
	cellar := NewDevice(t, "cellar").Join(pi, "sensor,files")
	file := Write(t, "temp", "61500\n")
	cellar.Do("folder", "add", filepath.Dir(file))
	program := fmt.Sprintf(`
sensor "boiler" {
  file    = %q
  every   = "1h"
  payload = float
  emit    = value / 1000
}
filter "hot" {
  from = boiler
  when = value > 90
}
output "alarm" { from = hot }`, file)
	began := time.Now()
	pi.Deploy(program)
	b.Open(Link(t, pi.Dir))
	b.Await("document.querySelector('[data-name=boiler] .now')?.textContent == '61.5' && !document.querySelector('.old')")
	b.Sees("[data-name=boiler]", "Read at")
	cellar.Host.Stop()
	b.Sees("[data-name=boiler] .old", "May be out of date")
	b.Look("old-reading")

	// The reading and its time outlast an edit and a restart.
	stopped := time.Now()
	pi.Deploy("input \"added\" { type = int }\n" + program)
	pi.Host.Stop()
	pi.Run().Await("a majority", func(s bodyline.Status) bool { return s.Majority })
	s := Fetch[api.Values](t, "show", "boiler", "--dir", pi.Dir).Components[0]
	if string(s.Value) != "61.5" || !s.Stopped || s.ReadAt.Before(began.Add(-2*time.Second)) || s.ReadAt.After(stopped.Add(2*time.Second)) {
		t.Errorf("of a reading between %v and %v, show gives %s at %v, stopped: %v", began, stopped, s.Value, s.ReadAt, s.Stopped)
	}
}
