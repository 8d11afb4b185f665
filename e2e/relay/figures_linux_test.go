package relay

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

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

var relayLosses = flag.Int("relay-figures", 0, "measure the figures of docs/relay.md, with so many `losses` of a relay")

// writes counts a process's system calls that write.
func writes(d *Device) int {
	count, err := strconv.Atoi(regexp.MustCompile(`syscw: (\d+)`).FindStringSubmatch(Read(d.T, fmt.Sprintf("/proc/%d/io", d.Host.Cmd.Process.Pid)))[1])
	Must(d.T, err)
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
	internet := NewLAN(t)
	home, cafe := internet.House("home", "203.0.113.10", "192.168.1"), internet.House("cafe", "203.0.113.20", "192.168.2")
	relays := []Machine{internet.Plug("east", "203.0.113.1"), internet.Plug("west", "203.0.113.2")}
	server, pi, tv, neighbour := home.Plug("server", 2), home.Plug("pi", 3), home.Plug("tv", 4), home.Plug("neighbour", 5)
	phone, visitor := cafe.Plug("phone", 2), cafe.Plug("visitor", 3)
	server.Found("storage")
	pi.Join(server.Device, "storage")
	tv.Join(server.Device, "storage,display")
	server.Do("set", "relay", RelayOn(relays[0].Device, "--open").Relay, RelayOn(relays[1].Device, "--open").Relay)
	phone.Join(server.Device, "sensor").AwaitUp("server", "pi", "tv")
	server.Deploy(Read(t, Sums) + "input \"inner\" { type = string }\nmap \"size\" {\nfrom = inner\nto = 1\n}\noutput \"lamp\" { from = size }\n")
	Start(t, "recv", "lamp", "--dir", pi.Dir)

	reach := server.AwaitRelays()
	token := Fetch[api.Token](t, "token", "issue", "visitor", "--dir", server.Dir).Token
	near, far := []string{"--dir", neighbour.Dir, "--token", token, "--addr", "192.168.1.2:7447"}, []string{"--dir", visitor.Dir, "--token", token, "--addr", reach[0].Addr}
	for _, way := range []struct {
		name  string
		flags []string
	}{{"direct", near}, {"relayed", far}} {
		sender := Start(t, append([]string{"send", "inner"}, way.flags...)...)
		var saves, commands []time.Duration
		for range 1000 {
			began := time.Now()
			fmt.Fprintln(sender.Stdin, `"x"`)
			sender.LineWith("saved")
			saves = append(saves, time.Since(began))
		}
		sender.Stop()
		for range 20 {
			began := time.Now()
			Succeed(t, append([]string{"status"}, way.flags...)...)
			commands = append(commands, time.Since(began))
		}
		began := time.Now()
		Expect(t, 0, "saved", strings.Repeat(`"`+strings.Repeat("x", 16<<10)+"\"\n", 1024), append([]string{"send", "inner"}, way.flags...)...)
		t.Logf("%s: a save takes %s; status %s; 16 MiB in %v", way.name, spread(saves), spread(commands), time.Since(began).Round(time.Millisecond))
	}

	count := func(what string) {
		time.Sleep(3 * time.Second)
		before := writes(relays[0].Device) + writes(relays[1].Device)
		time.Sleep(10 * time.Second)
		t.Logf("%s: the relays write %.1f times a second", what, float64(writes(relays[0].Device)+writes(relays[1].Device)-before)/10)
	}
	inner, pauses := Start(t, "send", "inner", "--dir", pi.Dir), make(chan time.Duration, 1<<20)
	go func() {
		for tick := time.Tick(200 * time.Millisecond); t.Context().Err() == nil; <-tick {
			began := time.Now()
			fmt.Fprintln(inner.Stdin, `"x"`)
			if !strings.Contains(<-inner.Lines, "saved") {
				began = time.Time{}
			}
			pauses <- time.Since(began)
		}
	}()
	count("5 inputs a second within the home")
	values := StartFlow(t, 200*time.Millisecond, []string{"--dir", phone.Dir}, []string{"--dir", tv.Dir})
	count("and 5 more from the phone")
	for len(pauses) > 0 {
		<-pauses
	}

	// Each round leaves the phone with one relay, brings the other back, and silences the first.
	var recoveries []time.Duration
	for round := range *relayLosses + 1 {
		lost := relays[round%2]
		values.CatchUp()
		time.Sleep(rand.N(time.Second))
		internet.Ip(t, "link set dev "+lost.Name+" nomaster")
		if took := values.CatchUp(); round > 0 {
			recoveries = append(recoveries, took)
		}
		time.Sleep(2500 * time.Millisecond)
		lost.Kill()
		internet.Ip(t, "link set dev "+lost.Name+" master switch")
		RelayOn(lost.Device, "--open")
		for _, m := range []Machine{server, pi, tv} {
			addr := m.AwaitRelays()[round%2].Addr
			Eventually(t, m.Name+" back at "+lost.Name, func() bool { return reachedAt(t, visitor, addr) })
		}
	}
	var inside []time.Duration
	for len(pauses) > 0 {
		inside = append(inside, <-pauses)
	}
	t.Logf("the phone's values flow again after %s; meanwhile a save within the home takes %s", spread(recoveries), spread(inside))
}
