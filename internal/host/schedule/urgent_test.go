package schedule

import (
	"testing"
	"time"
)

func TestAnUrgentEventIsServedFirstButNeverAheadOfABarrier(t *testing.T) {
	const at = time.Hour
	s, starved, other := New(new(Bodies)), new(Task), new(Task)
	s.budget = budget{worked: &account{}, workedAt: at}
	starved.SetNeed(false, true)
	starved.used, starved.era, starved.restUntil = time.Second, at/halfLife, at+time.Second
	s.Add(other, Event{})
	for _, name := range "abUcdVW" {
		s.Add(starved, Event{Message: []byte{byte(name)}, Barrier: name == 'U', Urgent: name > 'U' && name < 'a'})
	}
	s.Gather(at)
	s.Rank()
	if s.Next(at) != starved {
		t.Fatal("it did not go first")
	}
	var served []byte
	for _, e := range s.Take(starved, nil) {
		served = append(served, e.Message...)
	}
	if string(served) != "abUVW" {
		t.Errorf("it was served %q", served)
	}
	s.Next(at)
	if s.End(); len(round(s, at)) != 0 {
		t.Error("the rest of its events escaped its rest")
	}
}
