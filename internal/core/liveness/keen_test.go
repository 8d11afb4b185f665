package liveness_test

import (
	"testing"
	"time"
)

func TestAPunctualHostUnderDenseWorkIsMissedSooner(t *testing.T) {
	for host := range 2 {
		if noticed := settled(busy).silence(host); noticed > 45*ms {
			t.Errorf("host %d was given up after %v", host, noticed)
		}
	}
}

func TestOneSmallStallBringsBackTheWholeMargin(t *testing.T) {
	m := settled(busy)
	for _, stall := range []time.Duration{30 * ms, 60 * ms} {
		m.runsAt[0] = m.now + stall
		if m.run(3 * time.Second); len(m.losses) > 0 {
			t.Fatalf("a stall of %v was taken for a loss", stall)
		}
	}
}

func TestALinkThatLosesPacketsKeepsItsMargin(t *testing.T) {
	m := newMesh(setting{delay: wire.delay, loss: 0.03}, design{}, busy, 1)
	for range 30 {
		m.run(time.Second)
		for _, e := range m.ends[0][1:] {
			if link := e.Link; link.Datagram(m.now).Keen {
				t.Fatalf("the link to host %d counts as flawless", e.peer)
			}
		}
	}
}

func TestDenseWorkKeepsItsPledgesWithoutBeats(t *testing.T) {
	m := settled(busy)
	m.datagrams = 0
	if m.run(10 * time.Second); m.datagrams > 10*hosts*(hosts-1) {
		t.Errorf("%d datagrams in ten seconds", m.datagrams)
	}
}

func TestALullCostsAHostLittleOfWhatItHasProved(t *testing.T) {
	for lull, keen := range map[time.Duration]bool{3 * time.Second: true, time.Minute: false} {
		m := settled(busy)
		m.quietUntil = m.now + lull
		m.run(lull + 2*time.Second)
		if noticed := m.silence(0); noticed <= 45*ms != keen {
			t.Errorf("2 s after a lull of %v, a host was given up in %v", lull, noticed)
		}
	}
}
