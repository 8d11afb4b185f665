package report

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/reckoner"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// The witness gives each value with the Body's time, by a way that shares nothing with the history.
const keptClimate = `
zone = "Europe/Berlin"
input "in" { type = { room = string, celsius = float } }
history "climate" {
  from = in
  key  = value.room
  needs = ["spare"]
}
map "timed" {
  from = in
  to   = { time = now, key = value.room, value = value }
}
output "witness" { from = timed }
`

// chronicler sends readings, and checks a history against what the witness saw of them.
type chronicler struct {
	t       *testing.T
	history string
	random  *rand.Rand
	seen    []bodyline.Point
}

func (c *chronicler) readings(n int) (lines []string) {
	for range n {
		lines = append(lines, fmt.Sprintf(`{"room":%q,"celsius":%.2f}`, []string{"hall", "hall", "=cellar"}[c.random.IntN(3)], 8*c.random.NormFloat64()))
	}
	return lines
}

func (c *chronicler) witness(d *Device, n int) {
	for _, p := range Decode[bodyline.Point](c.t, d.Do("recv", "witness", "--count", fmt.Sprint(n))) {
		p.Time = p.Time.Truncate(time.Millisecond)
		c.seen = append(c.seen, p)
	}
}

func (c *chronicler) send(d *Device, n int) {
	d.Send("in", c.readings(n)...)
	c.witness(d, n)
}

func (c *chronicler) query(d *Device, flags ...string) []bodyline.Point {
	return Decode[bodyline.Point](c.t, d.Do(append([]string{"query", c.history, "--json"}, flags...)...))
}

func (c *chronicler) check(after string, devices ...*Device) {
	c.t.Helper()
	berlin, err := zone.Load("Europe/Berlin")
	Must(c.t, err)
	Eventually(c.t, "every value kept", func() bool { return len(c.query(devices[0])) >= len(c.seen) })
	for _, d := range devices {
		for _, step := range []string{"", "5m", "1h", "1d"} {
			want := reckoner.InOrder(c.seen)
			if step != "" {
				want = reckoner.Sum(c.seen, step, berlin)
			}
			if err := reckoner.Compare(c.query(d, "--step", step), want); err != nil {
				c.t.Fatalf("after %s, at %s, in steps of %q: %v", after, d.Name, step, err)
			}
		}
	}
}

func TestAHistoryStaysTrueThroughLossesEditsClocksAndARestore(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	c := &chronicler{t: t, history: "climate", random: rand.New(rand.NewPCG(1, 2))}
	offset := time.Until(time.Date(2031, time.October, 25, 22, 10, 0, 0, time.UTC)) // just into a day of 25 hours
	server := LabDevice(t, "server", offset).Found("storage")
	laptop := LabDevice(t, "laptop", offset).Join(server, "storage")
	pi := LabDevice(t, "pi", offset).Join(server, "storage,spare")
	server.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	server.Deploy(keptClimate)
	c.send(server, 2500)
	phone := LabDevice(t, "phone", offset).Join(server, "spare") // It has no replica, to run the history from or to read.
	phone.AwaitUp("server", "laptop", "pi")
	c.check("the first readings", pi, phone)

	for _, lost := range []*Device{pi, server} {
		sender, lines := Start(t, "send", "in", "--dir", laptop.Dir), c.readings(1500)
		for i, line := range lines {
			_, err := fmt.Fprintln(sender.Stdin, line)
			if Must(t, err); i == 1000 {
				sender.Line()
				lost.Kill()
			}
		}
		c.witness(laptop, len(lines))
		c.check("the loss of "+lost.Name, laptop)
		lost.Run().Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	}

	c.history = "weather"
	edited := strings.NewReplacer(`"climate" {`, "\"weather\" {\n renamed_from = \"climate\"\n keep = \"40d\"", "celsius = float", "celsius = float, wet = optional(bool)")
	if said := server.Deploy(edited.Replace(keptClimate)); strings.Contains(said, "DISCARD") {
		t.Errorf("the edit %s", said)
	}
	c.send(server, 100)

	all := []*Device{server, laptop, pi, phone}
	DownUntil(offset+24*time.Hour+20*time.Minute, all...) // still the same day
	pi.AwaitUp("server", "laptop", "phone")
	c.send(pi, 100)
	for _, d := range all {
		d.Impose("clock_offset", (offset + 2*time.Hour).String())
	}
	late := c.seen[len(c.seen)-1].Time
	Eventually(t, "the time set back", func() bool {
		c.send(pi, 5)
		return c.seen[len(c.seen)-1].Time.Before(late.Add(-time.Hour))
	})
	c.check("an edit, a power cut and a step of the clock", server, phone)
	if days := c.query(pi, "--step", "1d", "--key", "hall", "--since", "2031-10-26", "--end", "2031-10-27"); len(days) != 1 || len(c.query(pi, "--step", "1d")) != 2 {
		t.Errorf("the long day: %+v", days)
	}

	backup, heir := filepath.Join(t.TempDir(), "backup"), LabDevice(t, "heir", offset+72*time.Hour)
	server.Do("backup", backup)
	for _, d := range all[1:] {
		d.Kill()
	}
	server.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	if alone := Attempt(t, "", "query", c.history, "--json", "--dir", server.Dir); len(Decode[bodyline.Point](t, alone.Stdout)) != len(c.seen) || !strings.Contains(alone.Stderr, "own copy") {
		t.Errorf("without a majority: %.300s%s", alone.Stdout, alone.Stderr)
	}
	server.Kill()
	heir.Do("recover", backup, "--offer", "storage,spare", "--listen", VacantAddr(t))
	heir.Run().Await("a settled Body", Settled)
	c.send(heir, 100)
	c.check("a restore", heir)
}

func TestAQueryInEachFormAndForEachToken(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	c := &chronicler{t: t, history: "climate", random: rand.New(rand.NewPCG(3, 4))}
	d := NewDevice(t, "pi").Found("storage,spare")
	d.Deploy(keptClimate + "input \"note\" { type = string }\nhistory \"notes\" { from = note }\n")
	Expect(t, 0, "nothing that matches", "", "query", "notes", "--dir", d.Dir)
	large := make([]byte, 450_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	notes := []string{`"=1+1"`, fmt.Sprintf(`"%x"`, large), `"\u001b[2J"`}
	d.Send("note", notes...)
	for range 4 {
		c.send(d, 5)
	}
	c.check("some readings", d)
	Eventually(t, "the notes kept", func() bool { return d.Traffic().Components["notes"].In == 3 })
	kept := Decode[bodyline.Point](t, d.Do("query", "notes", "--since", "1h", "--json"))
	if !slices.EqualFunc(kept, notes, func(p bodyline.Point, note string) bool {
		return string(p.Value) == note && time.Since(p.Time).Abs() < time.Hour
	}) {
		t.Errorf("%d notes came back, not as they were sent", len(kept))
	}
	if text := d.Do("query", "notes", "--csv"); !strings.Contains(text, ",,'=1+1\n") || !strings.HasSuffix(text, ",,\x1b[2J\n") {
		t.Errorf("as CSV: %.100q", text)
	}
	Expect(t, 0, "MEAN", "", "query", "climate", "--step", "1h", "--dir", d.Dir)
	Expect(t, 0, "bodyline query", "", "show", "climate", "--dir", d.Dir)
	Expect(t, 1, "no history named", "", "query", "witness", "--dir", d.Dir)
	Expect(t, 1, "since is an age", "", "query", "climate", "--since", "noon", "--dir", d.Dir)
	Expect(t, 2, "one of", "", "query", "climate", "--csv", "--json", "--dir", d.Dir)

	chart := d.Confined("chart", "--role", "watch", "--output", "climate")
	var part bodyline.Series
	Must(t, json.Unmarshal([]byte(chart.Expect("GET /v1/query/climate?since=1h&limit=1", "", 200, `"zone":"Europe/Berlin"`)), &part))
	if err := reckoner.Compare(part.Points, reckoner.InOrder(c.seen)[:len(part.Points)]); err != nil || !part.More || !part.Next.Equal(c.seen[len(part.Points)].Time) {
		t.Errorf("the first part: %+v, %v", part, err)
	}
	text := chart.Expect("GET /v1/query/climate?format=csv&limit=1&field=celsius", "", 200, ",'=cellar,")
	if rows, err := csv.NewReader(strings.NewReader(text)).ReadAll(); err != nil || len(rows) != 21 || text != d.Do("query", "climate", "--csv", "--field", "celsius") {
		t.Errorf("as CSV: %s%v", text, err)
	}
	chart.Expect("GET /v1/query/notes", "", 403, "that it names")
	chart.Expect("GET /v1/query/absent", "", 403, "that it names")
	for _, slip := range []string{"until=1h", "limit=0", "limit=x", "format=xml", "step=soon"} {
		chart.Expect("GET /v1/query/climate?"+slip, "", 400, strings.Split(slip, "=")[0])
	}
	d.Confined("in", "--role", "hook").Expect("GET /v1/query/climate", "", 403, "")

	client, err := bodyline.Connect(bodyline.Options{Addr: chart.Host.Addrs[0], Token: chart.Token})
	Must(t, err)
	defer client.Close()
	var points []bodyline.Point
	for part, err := range client.QueryAll(t.Context(), bodyline.Query{History: "climate", Limit: 2}, Patience) {
		Must(t, err)
		points = append(points, part.Points...)
	}
	Must(t, reckoner.Compare(points, reckoner.InOrder(c.seen)))
}

func TestAHistoryThatOutgrowsTheBodysLimitBlocksNoInput(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, fill := withHistory(NewDevice(t, "pi"), "2MiB")
	d.Do("set", "limit", "1MiB")
	if bytes := fill(16, "still kept"); bytes < 3<<19 || bytes > 2<<20 {
		t.Errorf("it keeps %d bytes", bytes)
	}
}

// journal/bugs/history-drops-for-room.md
func TestAHistoryKeepsAllAndStaysWithinAShareThatIsLoweredLater(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, fill := withHistory(NewDevice(t, "pi"), "16MiB")
	d.Do("allow", "disk", "3277KiB") // which sets a limit of 2 MiB
	fill(9, "")
	isTold := func() bool { return strings.Contains(d.Do("status"), "kept cannot grow") }
	Eventually(t, "the warning", isTold)

	// A host's operator cannot make it shrink, and a restart does not let it grow.
	d.Do("allow", "disk", "1MiB")
	d.Kill()
	refusesOnlyItsHistory(d.Run(), 36)
	d.Do("allow", "disk", "64MiB")
	Eventually(t, "the end of the trouble", func() bool { return !isTold() })
	fill(8, "")
	keeps(d, 68)
}

func TestAHistoryThatIsSentMoreThanItsShareStaysWithinIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, _ := withHistory(NewDevice(t, "pi"), "16MiB")
	d.Do("allow", "disk", "2MiB")
	noise, data, saved := rand.NewChaCha8([32]byte{}), make([]byte, 50_000), uint64(0)
	for ; saved < 64; saved++ {
		_, _ = noise.Read(data)
		if got := Attempt(t, fmt.Sprintf(`"%x"`, data), "send", "in", "--dir", d.Dir); got.Status != 0 {
			if !strings.Contains(got.Stdout+got.Stderr, "allow disk") {
				t.Fatalf("a send failed for another reason: %+v", got)
			}
			break
		}
		Eventually(t, "the value taken", func() bool { return d.Traffic().Components["kept"].In > saved })
	}
	if bytes := d.Traffic().Components["kept"].StateBytes; bytes < 1<<20 || bytes > 2<<20 {
		t.Errorf("it keeps %d bytes", bytes)
	}
	keeps(d, int(saved))
}

// keeps counts the values in the history of withHistory.
func keeps(d *Device, count int) {
	d.T.Helper()
	if got := strings.Count(d.Do("query", "kept", "--json"), "\n"); got != count {
		d.T.Errorf("the history keeps %d of %d saved values", got, count)
	}
}

func refusesOnlyItsHistory(d *Device, saved int) {
	d.T.Helper()
	d.Await("a full Body", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "full" })
	})
	if got := Attempt(d.T, `"more"`, "send", "in", "--dir", d.Dir); got.Status == 0 {
		d.T.Errorf("a value was taken for which there is no room: %+v", got)
	}
	d.Send("other", "1")
	keeps(d, saved)
}

// journal/bugs/history-shortened-unasked.md
func TestNoQuotaThatADeployTakesUnaskedDropsAValue(t *testing.T) {
	t.Parallel()
	const source = "input \"in\" { type = { k = int, n = float } }\nhistory \"kept\" {\n from = in\n key = value.k\n quota = \"%dKiB\"\n}\n"
	d, random, lines := NewDevice(t, "pi").Found("storage"), rand.New(rand.NewPCG(1, 2)), []string(nil)
	d.Deploy(fmt.Sprintf(source, 4096))
	for n := range 6000 {
		lines = append(lines, fmt.Sprintf(`{"k":%d,"n":%v}`, max(n-5700, 0), random.Float64()))
	}
	d.Send("in", lines...)
	Eventually(t, "the values kept", func() bool { return d.Traffic().Components["kept"].In == 6000 })
	size := d.Traffic().Components["kept"].StateBytes >> 10
	quota := size + 1
	for ; Attempt(t, "", "deploy", Write(t, "less.hcl", fmt.Sprintf(source, quota)), "--dir", d.Dir).Status != 0; quota += 4 {
		if quota > 2*size {
			t.Fatalf("%d KiB are refused for %d", quota, size)
		}
	}
	d.Await("the new program", Settled)
	d.Send("in", `{"k":1,"n":0}`)
	Eventually(t, "a value under the new quota", func() bool { return strings.Count(d.Do("query", "kept", "--key", "1", "--json"), "\n") == 2 })
	keeps(d, 6001)
}

// withHistory founds a Body that has one. Fill sends it rounds of 200 KB, checks that a query has the last value and makes a remark, and returns its size.
func withHistory(d *Device, quota string) (_ *Device, fill func(rounds int, remark string) int64) {
	d.Found("storage").Deploy(fmt.Sprintf("input \"in\" { type = string }\nhistory \"kept\" {\n from = in\n quota = %q\n}\ninput \"other\" { type = int }\noutput \"out\" { from = other }\n", quota))
	t, noise, data, last, sent := d.T, rand.NewChaCha8([32]byte{}), make([]byte, 50_000), "", uint64(0)
	return d, func(rounds int, remark string) int64 {
		for range rounds {
			var lines []string
			for range 4 {
				_, _ = noise.Read(data)
				last, sent = fmt.Sprintf(`"%x"`, data), sent+1
				lines = append(lines, last)
			}
			d.Send("in", lines...)
			Eventually(t, "the values taken", func() bool { return d.Traffic().Components["kept"].In == sent })
		}
		if kept := Decode[bodyline.Point](t, Expect(t, 0, remark, "", "query", "kept", "--json", "--dir", d.Dir)); string(kept[len(kept)-1].Value) != last {
			t.Errorf("the last of its %d values is not the last that was sent", len(kept))
		}
		return d.Traffic().Components["kept"].StateBytes
	}
}

func TestADeployAsksBeforeItShortensAHistory(t *testing.T) {
	t.Parallel()
	const source = "input \"in\" { type = string }\nhistory \"kept\" {\n from = in\n %s\n}\n"
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(fmt.Sprintf(source, ""))
	data := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	d.Send("in", fmt.Sprintf(`"%x"`, data))
	Eventually(t, "the value kept", func() bool { return d.Traffic().Components["kept"].In == 1 })
	for edited, saying := range map[string]string{
		fmt.Sprintf(source, `keep = "30m"`): "older than 30m", fmt.Sprintf(source, `quota = "64KiB"`): "to 64 KiB", `input "in" { type = string }`: "all its values",
	} {
		if got := Attempt(t, "", "deploy", Write(t, "edited.hcl", edited), "--dir", d.Dir); got.Status == 0 || !strings.Contains(got.Stdout+got.Stderr, saying) {
			t.Errorf("want a refusal with %q: %+v", saying, got)
		}
	}
	d.Deploy(fmt.Sprintf(source, `quota = "1MiB"`))
	d.Do("allow", "disk", "100MiB")
	Eventually(t, "a quota refused that the host has no room for", func() bool {
		return strings.Contains(Attempt(t, "", "deploy", "--dry-run", Write(t, "large.hcl", fmt.Sprintf(source, "")), "--dir", d.Dir).Stderr, "may grow to 256 MiB")
	})
	if kept := Decode[bodyline.Point](t, d.Do("query", "kept", "--json")); len(kept) != 1 {
		t.Errorf("it keeps %d values", len(kept))
	}
}

func TestCasesCanQueryAHistory(t *testing.T) {
	t.Parallel()
	const cases = `
case "a long day" {
  start = "2026-10-25T00:30:00+02:00"
  send "in" { values = [{ room = "hall", celsius = 0.1 }, { room = "attic", celsius = 9 }] }
  wait { for = "24h" }
  send "in" { value = { room = "hall", celsius = 0.2 } }
  query "climate" {
    since  = "1h"
    values = [{ room = "hall", celsius = 0.2 }]
  }
  down { for = "90d" }
  query "climate" { values = [] }
  query "climate" {
    step   = "1d"
    key    = "hall"
    points = [{ time = "2026-10-24T22:00:00Z", field = "celsius", value = 0.15, sum = 0.3, count = 2 }]
  }
}`
	path := Write(t, "house.hcl", keptClimate)
	for status, text := range []string{cases, strings.Replace(cases, "count = 2", "count = 3", 1)} {
		Must(t, os.WriteFile(strings.TrimSuffix(path, "hcl")+"test.hcl", []byte(text), 0o600))
		Expect(t, status, "a long day", "", "test", path)
	}
}
