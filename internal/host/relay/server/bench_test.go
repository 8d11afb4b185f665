package server

import (
	"bufio"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

var (
	launcher  = flag.String("relay", "", "the `command` that stands for bodyline in BenchmarkHomes, such as \"taskset -c 0 ./bodyline\"")
	homeCount = flag.Int("homes", 750, "how many homes BenchmarkHomes has")
	exchanges = flag.Float64("exchanges", 15, "round trips a second that each of them makes through the relay")
)

// relayProcess is `bodyline relay`, apart from the load, so that its metrics count only its own CPU and memory.
type relayProcess struct {
	*exec.Cmd
	relay.Relay
	metrics string
}

func startProcess(b *testing.B, dir, listen string) relayProcess {
	words := append(strings.Fields(*launcher), "relay", "--json", "--dir", dir, "--listen", listen, "--metrics", "127.0.0.1:0", "--rate", "1GiB")
	p := relayProcess{Cmd: exec.Command(words[0], words[1:]...)}
	stdout, err := p.StdoutPipe()
	must(b, err)
	must(b, p.Start())
	b.Cleanup(p.kill)
	line, err := bufio.NewReader(stdout).ReadString('\n')
	must(b, err)
	said := regexp.MustCompile(`"relay":"(.*?)".*"metrics":"(.*?)"`).FindStringSubmatch(line)
	relays, err := relay.Parse(said[1])
	must(b, err)
	p.Relay, p.metrics = relays[0], said[2]
	return p
}

func (p relayProcess) kill() { _, _ = p.Process.Kill(), p.Wait() }

func (p relayProcess) metric(b *testing.B, name string) float64 {
	response, err := http.Get("http://" + p.metrics + "/metrics")
	must(b, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(b, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`\n` + name + ` (.*)`).FindSubmatch(text)[1]), 64)
	must(b, err)
	return value
}

// BenchmarkHomes gives each home three hosts and a phone that is out, with a call to each host. It then kills the relay, and times their return.
func BenchmarkHomes(b *testing.B) {
	if *launcher == "" {
		b.Skip("needs -relay")
	}
	const spell = 15 * time.Second
	dir := b.TempDir()
	p := startProcess(b, dir, "127.0.0.1:0")
	empty := p.metric(b, "process_resident_memory_bytes")
	var called []*echoHost
	for range *homeCount {
		home := newHome()
		must(b, Folder(dir+"/relay").Admit(Admission{Home: relay.Home(home.Pass)}))
		startHost(b, p.Relay, home)
		called = append(called, startHost(b, p.Relay, home), startHost(b, p.Relay, home), startHost(b, p.Relay, home))
	}
	conns := make([]*tls.Conn, len(called))
	connect := func() {
		for p.metric(b, "bodyline_relay_lines") < float64(4**homeCount) {
			time.Sleep(50 * time.Millisecond)
		}
		var calling errgroup.Group
		calling.SetLimit(256)
		for i, h := range called {
			calling.Go(func() (err error) { conns[i], err = h.call(b, 1, true); return err })
		}
		must(b, calling.Wait())
	}
	connect()

	cpu := p.metric(b, "process_cpu_seconds_total")
	trips := exchange(b, conns, time.Duration(3*float64(time.Second) / *exchanges), spell)
	b.ReportMetric((p.metric(b, "process_cpu_seconds_total")-cpu)/spell.Seconds(), "cores")
	b.ReportMetric((p.metric(b, "process_resident_memory_bytes")-empty)/1024/float64(*homeCount), "KiB/home")
	b.ReportMetric(float64(trips[len(trips)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(trips[len(trips)*99/100].Microseconds()), "p99-µs")

	began, chunk := time.Now(), noise(16<<20)
	for range 16 {
		must(b, echo(conns[0], chunk))
	}
	b.ReportMetric(2*16*16/time.Since(began).Seconds(), "MiB/s")

	p.kill()
	for _, conn := range conns {
		conn.NetConn().Close()
	}
	time.Sleep(8 * time.Second) // Every line is then at its longest pause.
	p, began = startProcess(b, dir, p.Addr), time.Now()
	connect()
	b.ReportMetric(time.Since(began).Seconds(), "return-s")
	b.ReportMetric(p.metric(b, "process_cpu_seconds_total"), "return-cpu-s")
	b.ReportMetric(0, "ns/op")
}

// exchange has each connection echo 200 bytes at random times, and returns the round trips in order, counted from when each was due.
func exchange(b *testing.B, conns []*tls.Conn, mean, spell time.Duration) (trips []time.Duration) {
	var mu sync.Mutex
	var all errgroup.Group
	end := time.Now().Add(spell)
	for _, conn := range conns {
		all.Go(func() error {
			message := make([]byte, 200)
			for due := time.Now(); ; {
				if due = due.Add(time.Duration(rand.ExpFloat64() * float64(mean))); due.After(end) {
					return nil
				}
				time.Sleep(time.Until(due))
				_, err := conn.Write(message)
				if _, failed := io.ReadFull(conn, message); err != nil || failed != nil {
					return fmt.Errorf("a call broke: %w, %w", err, failed)
				}
				mu.Lock()
				trips = append(trips, time.Since(due))
				mu.Unlock()
			}
		})
	}
	must(b, all.Wait())
	slices.Sort(trips)
	return trips
}

// BenchmarkReturn starts a relay that three hosts of each home are waiting for, and times their coming in.
func BenchmarkReturn(b *testing.B) {
	if *launcher == "" {
		b.Skip("needs -relay")
	}
	dir := b.TempDir()
	p := startProcess(b, dir, "127.0.0.1:0")
	p.kill()
	for range *homeCount {
		home := newHome()
		must(b, Folder(dir+"/relay").Admit(Admission{Home: relay.Home(home.Pass)}))
		for range 3 {
			startHost(b, p.Relay, home)
		}
	}
	p, began := startProcess(b, dir, p.Addr), time.Now()
	for p.metric(b, "bodyline_relay_lines") < float64(3**homeCount) {
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(time.Since(began).Seconds(), "return-s")
	b.ReportMetric(p.metric(b, "process_cpu_seconds_total"), "return-cpu-s")
	b.ReportMetric(p.metric(b, "process_resident_memory_bytes")/1024/float64(*homeCount), "KiB/home")
	b.ReportMetric(0, "ns/op")
}
