package history_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/reckoner"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const (
	day     = 24 * time.Hour
	climate = `{room = string, celsius = float, open = bool, radio = {quality = optional(int)}, tags = list(int)}`
)

// diary is a home that remembers what it was sent.
type diary struct {
	*home
	random *rand.Rand
	sent   []history.Point
}

func newDiary(t *testing.T, start string, seed uint64) *diary {
	return &diary{home: newHome(t, start), random: rand.New(rand.NewPCG(seed, 0))}
}

func (d *diary) note(key, text string) {
	of := d.instance.From[0]
	v, err := of.ParseJSON([]byte(text))
	d.must(err)
	d.send(v)
	d.sent = append(d.sent, history.Point{Time: d.now.Truncate(time.Millisecond), Key: key, Value: of.AppendJSON(nil, v)})
}

// live sends readings of the climate for a while, some of them in bursts.
func (d *diary) live(span, meanGap time.Duration) {
	for end := d.now.Add(span); d.now.Before(end); d.wait(time.Duration(d.random.ExpFloat64() * float64(meanGap))) {
		for range 1 + 150*(d.random.IntN(400)/399) {
			room, celsius := []string{"", "hall", "hall\n", "hallway", "küche"}[d.random.IntN(5)], 10*d.random.NormFloat64()
			if room != "" {
				celsius = math.Round(celsius*100) / 100
			}
			quality := []string{"null", "40", "255"}[d.random.IntN(3)]
			d.note(room, fmt.Sprintf(`{"room":%q,"celsius":%v,"open":%v,"radio":{"quality":%s},"tags":[1]}`, room, celsius, celsius < 0, quality))
		}
	}
}

// check compares a query with the reckoner's answer, from where the history says that it is complete.
func (d *diary) check(q history.Query) history.Answer {
	d.Helper()
	got, want := d.query(q), reckoner.InOrder(d.sent)
	if q.Step != "" {
		want = reckoner.Sum(d.sent, q.Step, d.instance.Zone)
	}
	want = slices.DeleteFunc(want, func(p history.Point) bool {
		return p.Time.Before(got.Since) || q.End != "" && !p.Time.Before(got.End) || p.Time.Before(got.KeptSince) ||
			q.Key != nil && p.Key != *q.Key || q.Field != "" && p.Field != q.Field
	})
	complete := slices.DeleteFunc(slices.Clone(got.Points), func(p history.Point) bool { return q.Step == "" && p.Time.Before(got.KeptSince) })
	if err := reckoner.Compare(complete, want); err != nil || len(want) == 0 {
		d.Fatalf("%+v, with %d points: %v", q, len(want), err)
	}
	return got
}

// checkEveryStep is told how far the clock was set back lately, since values are kept by their true age.
func (d *diary) checkEveryStep(setBack time.Duration) {
	d.Helper()
	for _, step := range append(slices.Sorted(maps.Keys(reckoner.Steps)), "") {
		q := history.Query{Step: step, Limit: 50 + d.random.IntN(500)}
		if all := d.check(q); !all.KeptSince.IsZero() && (step != "" && step != "5m" || all.KeptSince.After(d.now.Add(setBack-30*day))) {
			d.Fatalf("steps of %q are kept only since %v", step, all.KeptSince)
		}
		some := d.sent[len(d.sent)-1-d.random.IntN(100)]
		since := some.Time.Add(-time.Duration(d.random.Int64N(int64(40 * day)))).Truncate(time.Millisecond)
		q.Since, q.End, q.Key = since.Format(time.RFC3339Nano), some.Time.Add(time.Millisecond).Format(time.RFC3339Nano), &some.Key
		if q.Limit = 1 + d.random.IntN(20); step != "" {
			q.Field, since = "celsius", reckoner.Sum([]history.Point{{Time: since, Value: []byte("0")}}, step, d.instance.Zone)[0].Time
		}
		if got := d.check(q); !got.Since.Equal(since) {
			d.Fatalf("%+v starts at %v", q, got.Since)
		}
	}
	d.bytes()
}

// Santiago changes its clocks at midnight, and Kathmandu is 45 minutes off the hour.
func TestQueriesEqualAnIndependentCalculation(t *testing.T) {
	for seed, zone := range []string{"Europe/Berlin", "America/Santiago", "Asia/Kathmandu"} {
		t.Run(zone, func(t *testing.T) {
			t.Parallel()
			d := newDiary(t, "2026-03-20T11:11:11Z", uint64(seed))
			d.deploy(zone, climate, "key = value.room")
			for _, correction := range []time.Duration{-90 * time.Minute, 3 * day, -2 * day, 0} {
				d.live(56*day, 3*time.Hour)
				d.stepClock(correction)
				d.deploy(zone, climate, "key = value.room")
			}
			d.checkEveryStep(0)
			d.stepClock(-30 * time.Hour)
			d.live(2*day, 10*time.Minute)
			d.checkEveryStep(30 * time.Hour)
		})
	}
}

func TestDaysHave23And25Hours(t *testing.T) {
	for date, hours := range map[string]int{"2026-03-29": 23, "2026-10-25": 25, "2026-06-01": 24} {
		h := newHome(t, date+"T00:00:00+06:00")
		h.deploy("Europe/Berlin", "int", "")
		for range 2 * 24 * 60 {
			h.send(component.Int(1))
			h.wait(time.Minute)
		}
		q := history.Query{Since: date, End: date + "T23:59", Step: "1d"}
		if got := h.query(q).Points; len(got) != 1 || got[0].Sum != float64(60*hours) || got[0].Time.Format(time.DateTime) != date+" 00:00:00" {
			t.Errorf("%s: %+v", date, got)
		}
		if q.Step = "1h"; len(h.query(q).Points) != hours {
			t.Errorf("%s has %d hours", date, len(h.query(q).Points))
		}
	}
}

func TestDaysFollowANewZone(t *testing.T) {
	d := newDiary(t, "2026-01-05T12:00:00Z", 1)
	for _, zone := range []string{"UTC", "America/Chicago", "Europe/Berlin"} {
		if d.deploy(zone, climate, "key = value.room"); zone != "UTC" {
			d.check(history.Query{Step: "1d"})
		}
		d.live(5*day, time.Hour)
		d.check(history.Query{Step: "1d"})
		d.check(history.Query{Step: "1d", Since: "1d"})
	}
}

func TestTheQuotaTakesValuesBeforeSummaries(t *testing.T) {
	d := newDiary(t, "2026-01-05T12:00:00Z", 2)
	d.deploy("UTC", climate, "key = value.room")
	if d.live(20*day, 4*time.Minute); d.bytes() < 128<<10 {
		t.Fatalf("only %d bytes", d.bytes())
	}
	d.deploy("UTC", climate, "key = value.room\nquota = \"64KiB\"")
	for range 20 {
		if d.wait(0); d.bytes() > 64<<10 || d.bytes() < 40<<10 {
			t.Fatalf("it has %d bytes", d.bytes())
		}
		d.live(3*time.Hour, 4*time.Minute)
	}
	for step, whole := range map[string]bool{"": false, "5m": false, "1h": false, "1d": true} {
		if got := d.check(history.Query{Step: step}); got.KeptSince.IsZero() != whole {
			t.Errorf("steps of %q are kept since %v", step, got.KeptSince)
		}
	}
}

func TestKeysWithoutEndStayWithinTheQuota(t *testing.T) {
	d := newDiary(t, "2026-01-05T12:00:00Z", 3)
	d.deploy("UTC", "int", "key = value\nquota = \"64KiB\"")
	for n := range 3000 {
		d.note(fmt.Sprint(n), fmt.Sprint(n))
		d.wait(time.Minute)
	}
	if d.check(history.Query{}); d.bytes() > 64<<10 || len(d.timers) > 200 {
		t.Errorf("%d bytes and %d timers", d.bytes(), len(d.timers))
	}
}

func TestValuesExpireByTheirTrueAge(t *testing.T) {
	for _, correction := range []time.Duration{0, 3650 * day, -3650 * day} {
		h := newHome(t, "2026-01-05T12:00:00Z")
		h.deploy("UTC", "int", `keep = "3d"`)
		h.send(component.Int(7))
		h.wait(2 * day)
		h.stepClock(correction)
		h.deploy("UTC", "int", `keep = "3d"`)
		if h.wait(day); len(h.query(history.Query{}).Points) != 1 {
			t.Errorf("a step of %v ended a value early", correction)
		}
		if h.wait(day); len(h.query(history.Query{}).Points) != 0 || len(h.timers) != 0 || h.query(history.Query{Step: "1h"}).Points[0].Sum != 7 {
			t.Errorf("after a step of %v, the value or a timer stays, or its hour has gone", correction)
		}
	}
}

func TestItKeepsAnyTypeAcrossEdits(t *testing.T) {
	d := newDiary(t, "2026-01-05T12:00:00Z", 4)
	for _, sample := range [][2]string{
		{"int", "9007199254740993"}, {"float", "1e-300"}, {"string", `"two\nlines"`}, {"bytes", `"AAr/"`}, {"optional(bool)", "null"}, {"bool", "true"},
		{"map(float)", `{"a":1.5,"b":2}`}, {"list(int)", "[1,2]"}, {"duration", `"1m"`}, {"string", `"` + strings.Repeat("x", 900_000) + `"`},
	} {
		d.deploy("UTC", sample[0], "")
		d.note("", sample[1])
		d.wait(7 * time.Hour)
	}
	d.check(history.Query{})
	d.check(history.Query{Step: "1h"})
	if got := d.query(history.Query{Field: "b"}).Points; len(got) != 1 || string(got[0].Value) != "2" {
		t.Errorf("the field b: %+v", got)
	}
	if err := d.instance.Processor.Process(d, 0, component.String(strings.Repeat("x", 1<<20))); err == nil || !strings.Contains(err.Error(), "1.0 MiB") {
		t.Errorf("a value that is too large: %v", err)
	}
}

func TestASumThatOverflowsIsStillJSON(t *testing.T) {
	h := newHome(t, "2026-01-05T12:00:00Z")
	h.deploy("UTC", "float", "")
	h.send(component.Float(1.5e308))
	h.send(component.Float(1.5e308))
	h.wait(2 * day)
	if text, err := json.Marshal(h.query(history.Query{Step: "1d"})); err != nil || !strings.Contains(string(text), `"max":1.5e+308`) {
		t.Errorf("%s, %v", text, err)
	}
}

func TestTooManyFieldsAreReported(t *testing.T) {
	h, fields := newHome(t, "2026-01-05T12:00:00Z"), map[string]component.Value{}
	for n := range 300 {
		fields[fmt.Sprint("f", 100+n)] = component.Int(1)
	}
	h.deploy("UTC", "map(int)", "")
	h.send(component.Map(fields))
	h.wait(2 * day)
	search, _ := history.Query{Step: "5m"}.Parse(h.now, time.UTC)
	if _, _, err := search.Run(h.scan); !errors.Is(err, history.ErrTooManyFields) || len(h.reports) != 1 || len(h.query(history.Query{Step: "5m", Field: "f399"}).Points) != 1 {
		t.Errorf("%v, after the reports %q", err, h.reports)
	}
}

func TestAFieldTakesInThoseInsideIt(t *testing.T) {
	d := newDiary(t, "2026-01-05T12:00:00Z", 5)
	d.deploy("UTC", "{a = {t = int}, ab = int}", "")
	d.note("", `{"a":{"t":1},"ab":2}`)
	if got := d.query(history.Query{Step: "1h", Field: "a"}).Points; len(got) != 1 || got[0].Field != "a.t" {
		t.Errorf("%+v", got)
	}
}

func TestCSVHasNoFormula(t *testing.T) {
	var out strings.Builder
	at := time.Date(2026, time.January, 5, 12, 0, 0, 0, time.UTC)
	err := history.WriteCSV(&out, history.Listed([]history.Point{
		{Time: at, Key: "=1+1", Value: []byte(`"@SUM(A1), \"b\";=2+2"`)}, {Time: at, Value: []byte("-3.5")},
		{Time: at, Field: "+x", Value: []byte("-1"), Summary: &history.Summary{Min: -2, Sum: -2, Count: 2}},
	}))
	want := `T,'=1+1,"'@SUM(A1), ""b"";'=2+2"` + "\nT,,-3.5\nT,,'+x,-1,-2,0,-2,2\n"
	if got := strings.ReplaceAll(out.String(), "2026-01-05T12:00:00.000Z", "T"); got != want || err != nil {
		t.Errorf("%s%v", got, err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for attribute, saying := range map[string]string{`quota = "1KiB"`: "64KiB", `quota = "much"`: "a size", `keep = "0s"`: "at least", `kept = "1d"`: `"keep"`} {
		if _, err := program.Compile("home.hcl", source("UTC", "int", attribute), kinds.Builtin(), nil); err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("%s: %v", attribute, err)
		}
	}
	for q, saying := range map[history.Query]string{
		{Since: "yesterday"}: "since is", {End: "-1h"}: "end is", {Since: "1h", End: "2h"}: "before since", {Step: "36h"}: "step is", {Step: "0mo"}: "step is", {Limit: -1}: "limit",
	} {
		if _, err := q.Parse(time.Now(), time.UTC); err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("%+v: %v", q, err)
		}
	}
}

func FuzzQuery(f *testing.F) {
	h := newHome(f, "2026-10-24T12:00:00Z")
	h.deploy("Europe/Berlin", "{a = {b = int}}", "")
	for n := range int64(100) {
		h.send(component.Record(component.Record(component.Int(n))))
		h.wait(29 * time.Minute)
	}
	f.Add("1d", "", "7m", "a.b")
	f.Add("0001-01-01", "9999-12-31T23:59:59Z", "255mo", "a.")
	f.Add("2026-10-25T02:30", "0s", "100000d", "")
	f.Fuzz(func(t *testing.T, since, end, step, field string) {
		search, err := history.Query{Since: since, End: end, Step: step, Field: field}.Parse(h.now, h.instance.Zone)
		if err != nil {
			return
		}
		answer, points, err := search.Run(h.scan)
		answer.Points = points.List()
		if _, unwritable := json.Marshal(answer); err != nil || unwritable != nil || len(answer.Points) > 100 {
			t.Fatal(err, unwritable, len(answer.Points))
		}
		for _, p := range answer.Points {
			if p.Time.Before(answer.Since) || !p.Time.Before(answer.End) {
				t.Fatalf("%v is not from %v to %v", p.Time, answer.Since, answer.End)
			}
		}
	})
}

func TestAnExportLooksAtEachKeyOnlyAFewTimes(t *testing.T) {
	const keys = 5 * history.DefaultLimit
	d := newDiary(t, "2026-01-05T12:00:00Z", 3)
	d.deploy("UTC", "int", "key = value")
	for n := range keys {
		d.send(component.Int(int64(n)))
		d.now = d.now.Add(time.Millisecond)
	}
	scans, points := 0, 0
	scan := func(from, to string, visit func(string, []byte) bool) error {
		scans++
		return d.scan(from, to, visit)
	}
	for q, more := (history.Query{}), true; more; {
		search, err := q.Parse(d.now, d.instance.Zone)
		d.must(err)
		part, found, err := search.Run(scan)
		d.must(err)
		q, more, points = q.After(part), part.More, points+len(found.List())
	}
	if points != keys || scans > 5*keys {
		t.Errorf("%d values of %d keys took %d scans", points, keys, scans)
	}
}
