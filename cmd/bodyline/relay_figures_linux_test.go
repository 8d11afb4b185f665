package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

var relayLosses = flag.Int("relay-figures", 0, "measure the figures of docs/relay.md, with so many `losses` of a relay")

// writes counts a process's system calls that write.
func (d *device) writes() int {
	count, err := strconv.Atoi(regexp.MustCompile(`syscw: (\d+)`).FindStringSubmatch(read(d.t, fmt.Sprintf("/proc/%d/io", d.host.cmd.Process.Pid)))[1])
	must(d.t, err)
	return count
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("median %v, worst %v, of %d", times[len(times)/2].Round(10*time.Microsecond), times[len(times)-1].Round(10*time.Microsecond), len(times))
}

func TestRelayFigures(t *testing.T) {
	if *relayLosses == 0 {
		t.Skip("a measurement; give -relay-figures")
	}
	internet := newLAN(t)
	home, cafe := internet.house("home", "203.0.113.10", "192.168.1"), internet.house("cafe", "203.0.113.20", "192.168.2")
	relays := []machine{internet.plug("east", "203.0.113.1"), internet.plug("west", "203.0.113.2")}
	server, pi, tv, neighbour := home.plug("server", 2), home.plug("pi", 3), home.plug("tv", 4), home.plug("neighbour", 5)
	phone, visitor := cafe.plug("phone", 2), cafe.plug("visitor", 3)
	server.found("storage")
	pi.join(server.device, "storage")
	tv.join(server.device, "storage,display")
	server.do("set", "relay", relayOn(relays[0].device, "--open").Relay, relayOn(relays[1].device, "--open").Relay)
	phone.join(server.device, "sensor").awaitUp("server", "pi", "tv")
	server.deploy(read(t, sums) + "input \"inner\" { type = string }\nmap \"size\" {\nfrom = inner\nto = 1\n}\noutput \"lamp\" { from = size }\n")
	start(t, "recv", "lamp", "--dir", pi.dir)

	reach := server.awaitRelays()
	token := fetch[protocol.Token](t, "token", "issue", "visitor", "--dir", server.dir).Token
	near, far := []string{"--dir", neighbour.dir, "--token", token, "--addr", "192.168.1.2:7447"}, []string{"--dir", visitor.dir, "--token", token, "--addr", reach[0].Addr}
	for _, way := range []struct {
		name  string
		flags []string
	}{{"direct", near}, {"relayed", far}} {
		sender := start(t, append([]string{"send", "inner"}, way.flags...)...)
		var saves, commands []time.Duration
		for range 1000 {
			began := time.Now()
			fmt.Fprintln(sender.stdin, `"x"`)
			sender.lineWith("saved")
			saves = append(saves, time.Since(began))
		}
		sender.stop()
		for range 20 {
			began := time.Now()
			succeed(t, append([]string{"status"}, way.flags...)...)
			commands = append(commands, time.Since(began))
		}
		began := time.Now()
		expect(t, 0, "saved", strings.Repeat(`"`+strings.Repeat("x", 16<<10)+"\"\n", 1024), append([]string{"send", "inner"}, way.flags...)...)
		t.Logf("%s: a save takes %s; status %s; 16 MiB in %v", way.name, spread(saves), spread(commands), time.Since(began).Round(time.Millisecond))
	}

	count := func(what string) {
		time.Sleep(3 * time.Second)
		before := relays[0].writes() + relays[1].writes()
		time.Sleep(10 * time.Second)
		t.Logf("%s: the relays write %.1f times a second", what, float64(relays[0].writes()+relays[1].writes()-before)/10)
	}
	inner, pauses := start(t, "send", "inner", "--dir", pi.dir), make(chan time.Duration, 1<<20)
	go func() {
		for tick := time.Tick(200 * time.Millisecond); t.Context().Err() == nil; <-tick {
			began := time.Now()
			fmt.Fprintln(inner.stdin, `"x"`)
			if !strings.Contains(<-inner.lines, "saved") {
				began = time.Time{}
			}
			pauses <- time.Since(began)
		}
	}()
	count("5 inputs a second within the home")
	values := startFlow(t, 200*time.Millisecond, []string{"--dir", phone.dir}, []string{"--dir", tv.dir})
	count("and 5 more from the phone")
	for len(pauses) > 0 {
		<-pauses
	}

	// Each round leaves the phone with one relay, brings the other back, and silences the first.
	var recoveries []time.Duration
	for round := range *relayLosses + 1 {
		lost := relays[round%2]
		values.catchUp()
		time.Sleep(rand.N(time.Second))
		internet.ip(t, "link set dev "+lost.name+" nomaster")
		if took := values.catchUp(); round > 0 {
			recoveries = append(recoveries, took)
		}
		time.Sleep(2500 * time.Millisecond)
		lost.kill()
		internet.ip(t, "link set dev "+lost.name+" master switch")
		relayOn(lost.device, "--open")
		for _, m := range []machine{server, pi, tv} {
			addr := m.awaitRelays()[round%2].Addr
			eventually(t, m.name+" back at "+lost.name, func() bool { return reachedAt(t, visitor, addr) })
		}
	}
	var inside []time.Duration
	for len(pauses) > 0 {
		inside = append(inside, <-pauses)
	}
	t.Logf("the phone's values flow again after %s; meanwhile a save within the home takes %s", spread(recoveries), spread(inside))
}
