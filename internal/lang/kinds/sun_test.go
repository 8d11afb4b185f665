package kinds

import (
	"testing"
	"time"
)

func periodIn(t *testing.T, c calendar, start, end string) *period {
	p := &period{calendar: c, start: momentOf(t, start), end: momentOf(t, end)}
	p.endsNextDay = p.overnight(p.start, p.end)
	return p
}

func momentOf(t *testing.T, text string) moment {
	m, err := parseMoment(text)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// follow wakes as a during does, and returns how long it is true and how often it changes.
func (p *period) follow(from, to time.Time) (total time.Duration, changes int) {
	was, _ := p.at(from)
	for now := from; now.Before(to); {
		inside, until := p.at(now)
		if until.After(to) {
			until = to
		}
		if inside {
			total += until.Sub(now)
		}
		if inside != was {
			changes++
		}
		now, was = until, inside
	}
	return total, changes
}

func TestPeriodsOfTheSun(t *testing.T) {
	berlin, tromsø := calendarIn(t, "Europe/Berlin", 52.52, 13.40), calendarIn(t, "Europe/Oslo", 69.65, 18.96)
	svalbard, mcMurdo := calendarIn(t, "Europe/Oslo", 78.22, 15.65), calendarIn(t, "Pacific/Auckland", -77.85, 166.67)
	for _, c := range []struct {
		calendar
		date, start, end string
		hours            float64 // a day
	}{
		{berlin, "03-02", "sunset", "dusk", 0.6},
		{berlin, "03-02", "dawn", "sunrise", 0.6},
		{berlin, "03-02", "dusk", "sunset", 23.4},
		{berlin, "03-02", "dusk-1h", "sunset", 0.4},
		{berlin, "03-02", "sunset+1h", "dusk", 0},
		{berlin, "03-02", "sunset-1h", "sunset+1h", 2},
		{berlin, "03-02", "sunset+1h", "sunset-1h", 22},
		{berlin, "03-02", "sunrise+6h", "sunset-6h", 0},
		{berlin, "03-02", "sunrise", "01:00", 18.2},
		{berlin, "03-02", "sunrise", "00:00", 17.2},
		{berlin, "03-02", "sunrise", "04:00", 21.2},
		{berlin, "03-02", "sunrise", "05:00", 0},
		{berlin, "12-10", "sunrise", "07:00", 0},
		{berlin, "06-20", "sunset", "21:00", 0},
		{tromsø, "03-02", "sunrise", "01:00", 17.9},
		{tromsø, "12-10", "sunset", "sunrise", 24},
		{tromsø, "12-10", "sunset+30m", "sunrise-30m", 24},
		{tromsø, "12-10", "sunrise-30m", "sunset+30m", 0},
		{tromsø, "12-10", "sunset", "23:00", 11.4},
		{tromsø, "12-10", "06:00", "sunrise", 5.6},
		{tromsø, "12-10", "09:00", "sunset", 0},
		{tromsø, "06-10", "sunrise", "sunset", 24},
		{tromsø, "06-10", "sunrise+1h", "sunset-1h", 24},
		{tromsø, "06-10", "dawn", "dusk", 24},
		{tromsø, "06-10", "sunset-1h", "sunrise+1h", 0},
		{tromsø, "06-10", "sunset", "06:00", 0},
		{tromsø, "06-10", "22:00", "sunrise", 0},
		{svalbard, "12-10", "dusk", "dawn", 24},
		{svalbard, "12-10", "sunset", "dusk", 0},
		{mcMurdo, "06-10", "sunset", "sunrise", 24},
		{mcMurdo, "12-10", "sunset", "sunrise", 0},
	} {
		from, _ := time.ParseInLocation(time.DateTime, "2026-"+c.date+" 12:00:00", c.zone)
		total, changes := periodIn(t, c.calendar, c.start, c.end).follow(from, from.Add(2*day))
		want := 4
		if c.hours == 0 || c.hours == 24 {
			want = 0
		}
		if hours := total.Hours() / 2; hours < c.hours-0.2 || hours > c.hours+0.2 || changes != want {
			t.Errorf("%s to %s at %v° on %s: %.1f h a day and %d changes, want %v and %d",
				c.start, c.end, c.latitude, c.date, hours, changes, c.hours, want)
		}
	}
}

func TestNightAndDayMeetAtEachEventAndNowhereElse(t *testing.T) {
	from := time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
	to := from.Add(365 * day)
	for latitude := -88.0; latitude <= 88; latitude += 5.5 {
		for _, events := range [][2]string{{"sunrise", "sunset"}, {"dawn", "dusk"}} {
			c := calendarIn(t, "Europe/Oslo", latitude, 18.96)
			light, changes := periodIn(t, c, events[0], events[1]).follow(from, to)
			dark, nightChanges := periodIn(t, c, events[1], events[0]).follow(from, to)
			fired := 0
			for _, at := range (&schedule{calendar: c, moments: []moment{momentOf(t, events[0]), momentOf(t, events[1])}}).between(from, to) {
				if at.Before(to) {
					fired++
				}
			}
			if light+dark != to.Sub(from) || changes != nightChanges || changes != fired {
				t.Errorf("%v at %v°: %v of light and %v of dark, with %d and %d changes for %d events", events, latitude, light, dark, changes, nightChanges, fired)
			}
		}
	}
}
