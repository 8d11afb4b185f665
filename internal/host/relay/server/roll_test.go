package server

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

func rollOf(recoveries, height uint64, hosts ...*echoHost) *relay.Roll {
	roll := &relay.Roll{Recoveries: recoveries, Height: height}
	for _, h := range hosts {
		roll.Members = append(roll.Members, relay.OnRoll(h.key))
	}
	return roll
}

func TestARelayServesOnlyTheHostsOnAHomesRoll(t *testing.T) {
	t.Parallel()
	s, at := startRelay(t, Config{})
	hello := newHome()
	admission := Admission{Home: relay.Home(hello.Pass)}
	must(t, s.config.Folder.Admit(admission))
	own, stolen := startHost(t, at, hello).await(t, nil), startHost(t, at, hello).await(t, nil)
	kept, ended := own.mustCall(t, 1, true), stolen.mustCall(t, 1, true)
	own.Report(rollOf(0, 10, own))
	stolen.await(t, relay.ErrUnadmitted)
	eventually(t, "its call ends", func() bool { return echo(ended, []byte("x")) != nil })
	must(t, echo(kept, []byte("x")))

	newcomer := startHost(t, at, hello).await(t, relay.ErrUnadmitted)
	own.Report(rollOf(0, 11, own, newcomer))
	newcomer.await(t, nil)
	recovered := startHost(t, at, hello).await(t, relay.ErrUnadmitted)
	must(t, s.config.Folder.Admit(admission))
	recovered.await(t, nil)
}

func TestOnlyAMemberReplacesARollAndOnlyByALaterOne(t *testing.T) {
	t.Parallel()
	s, _ := startRelay(t, Config{})
	name := relay.Home(newHome().Pass)
	must(t, s.config.Folder.Admit(Admission{Home: name}))
	s.mu.Lock()
	home := s.newHome(name)
	s.mu.Unlock()
	a, b, c := &echoHost{key: [32]byte{1}}, &echoHost{key: [32]byte{2}}, &echoHost{key: [32]byte{3}}
	for _, step := range []struct {
		what  string
		by    *echoHost
		roll  *relay.Roll
		taken bool
	}{
		{"the first", a, rollOf(0, 10, a, b), true},
		{"a sleeper's", b, rollOf(0, 9, a, b, c), false},
		{"a removed member's", c, rollOf(9, 99, c), false},
		{"an empty one", a, rollOf(0, 11), false},
		{"a recovered Body's", b, rollOf(1, 3, b, a), true},
		{"its ancestor's", a, rollOf(0, 12, a), false},
	} {
		must(t, s.follow(&line{home: home, host: relay.OnRoll(step.by.key)}, step.roll))
		stored, err := s.config.Folder.roll(name)
		if must(t, err); slices.Equal(stored.Members, step.roll.Members) != step.taken {
			t.Errorf("%s should be taken: %v", step.what, step.taken)
		}
	}
}
