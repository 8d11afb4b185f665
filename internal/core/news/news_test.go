package news

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// desk reviews only when a fact changes or the Teller asks, as a leader does.
type desk struct {
	Teller
	now   time.Duration
	told  []record.Told
	heard []record.News
	// dropped has the components that deploys have removed or renamed.
	dropped []string
}

func (d *desk) hold(span time.Duration, troubles ...Trouble) {
	for end := d.now + span; d.now < end; {
		tell, due := d.Review(Facts{Now: d.now, Time: int64(d.now), Troubles: troubles, Told: d.told, Removed: func(string) bool { return false }, Dropped: func(name string) bool { return slices.Contains(d.dropped, name) }})
		if d.now = min(due, end); tell != nil {
			d.told, d.heard = tell.Told, append(d.heard, tell.News...)
		}
	}
}

func (d *desk) expect(t *testing.T, texts ...string) {
	t.Helper()
	var heard []string
	for _, n := range d.heard {
		heard = append(heard, n.Text)
	}
	if d.heard = nil; !slices.Equal(heard, texts) {
		t.Errorf("heard %q, not %q", heard, texts)
	}
}

var away = Trouble{Kind: record.Away, Subject: "pi", Text: "pi is not answering"}

func TestBlipsAreNotToldAndAnElectionRepeatsNothing(t *testing.T) {
	d := new(desk)
	for range 100 {
		d.hold(timing.NewsPatience-time.Second, away)
		d.hold(time.Second)
	}
	d.expect(t)
	for range 3 {
		d.hold(time.Minute, away)
		d.Teller = Teller{}
	}
	d.expect(t, "pi is not answering")
	d.hold(time.Minute)
	d.expect(t, "pi is back")
}

func TestNoRhythmOfFlappingFloods(t *testing.T) {
	for period := 31 * time.Second; period < 59*time.Minute; period += period / 4 {
		d := new(desk)
		for d.now < 24*time.Hour {
			d.hold(period, away)
			d.hold(period)
		}
		if len(d.heard) > 2*mostRelapses+1 {
			t.Errorf("a link that flaps every %v gave %d pieces of news in a day", period, len(d.heard))
		}
		if d.hold(2 * time.Hour); !d.heard[len(d.heard)-1].Over {
			t.Errorf("after flapping every %v, the end is never told", period)
		}
	}
}

func TestAReturnIsASleepersOnlyIfTheGoingWas(t *testing.T) {
	d, flagged := new(desk), away
	flagged.Sleeper = true
	d.hold(5*time.Minute, away)
	d.hold(time.Hour, flagged)
	if d.hold(time.Minute); len(d.heard) != 2 || d.heard[0].Sleeper || d.heard[1].Sleeper {
		t.Errorf("heard %+v", d.heard)
	}
}

func TestRefusedComponentsAreToldTogetherAndHideNoMember(t *testing.T) {
	d, refused := new(desk), []Trouble(nil)
	for i := range 10_000 {
		refused = append(refused, Trouble{Kind: record.Refused, Subject: fmt.Sprint("c", i), Cause: "no live member offers sensor"})
	}
	d.hold(time.Minute, refused...)
	d.hold(time.Minute, append(refused, away)...)
	d.expect(t, "c0, c1, c2, c3, c4, c5, c6, c7 and 138 more cannot run; for c0, no live member offers sensor",
		"c146, c147, c148, c149, c150, c151, c152, c153 and 102 more cannot run; for c146, no live member offers sensor", "pi is not answering")
}

func TestAComponentThatIsDeployedAwayIsNotSaidToRunAgain(t *testing.T) {
	d := new(desk)
	refused := func(name string) Trouble { return Trouble{Kind: record.Refused, Subject: name, Cause: "no host"} }
	d.hold(time.Minute, refused("alarm"), refused("lamp"), refused("fan"))
	d.heard, d.dropped = nil, []string{"alarm", "fan"}
	d.hold(time.Minute, refused("siren"))
	d.expect(t, "siren cannot run: no host", "alarm, fan left the program", "lamp can run again")
}

func sensors(count int, sleeper bool) (refused []Trouble) {
	for i := range count {
		refused = append(refused, Trouble{Kind: record.Refused, Subject: fmt.Sprint("room_temperature_", i), Sleeper: sleeper})
	}
	return refused
}

// journal/bugs/alerts-miss-large-outages.md
func TestEveryRefusalIsNamedInASubjectThatFitsAKey(t *testing.T) {
	d, names := new(desk), 0
	d.hold(time.Minute, sensors(200, false)...)
	d.hold(time.Minute)
	subject, _ := record.NewsType.FieldIndex("subject")
	for _, n := range d.heard {
		if names += len(n.Subjects); len("refused "+n.Value().Index(subject).Text()) > 1024 {
			t.Errorf("a subject of %d names is too long for a key", len(n.Subjects))
		}
	}
	if names != 2*200 {
		t.Errorf("beginnings and ends have %d names", names)
	}
}

func TestNoCrowdOfRefusalsSilencesOtherTroubles(t *testing.T) {
	alarm, stuck := Trouble{Kind: record.Refused, Subject: "alarm", Cause: "no host"}, Trouble{Kind: record.Stuck, Subject: "siren", Text: "siren is stuck"}
	for name, c := range map[string]struct {
		before, after []Trouble
		want          string
	}{
		"ended":       {sensors(260, false), []Trouble{alarm}, "alarm cannot run: no host"},
		"lasting":     {sensors(260, false), append(sensors(260, false), stuck), stuck.Text},
		"of sleepers": {sensors(260, true), append(sensors(260, true), alarm), "alarm cannot run: no host"},
	} {
		d := new(desk)
		d.hold(time.Minute, c.before...)
		if d.hold(time.Minute, c.after...); d.heard[len(d.heard)-1].Text != c.want {
			t.Errorf("%s: the last news is %q", name, d.heard[len(d.heard)-1].Text)
		}
	}
}

func TestADiskIsNotMendedByItsHostsDeath(t *testing.T) {
	d := new(desk)
	d.hold(time.Minute, Trouble{Kind: record.BadDisk, Subject: "pi", Text: "the disk of pi is stalled"})
	d.hold(3*time.Hour, away)
	d.expect(t, "the disk of pi is stalled", "pi is not answering")
	d.hold(time.Minute)
	d.expect(t, "the disk of pi is in order again", "pi is back")
}
