package broker

import (
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

var rewrite = flag.Bool("rewrite", false, "renew the tables of the newest version in testdata, which is allowed only while that is unreleased")

var tablesFiles = map[version.Number]string{4: "testdata/tables.txt", 5: "testdata/tables5.txt", 6: "testdata/tables6.txt", 7: "testdata/tables7.txt"}

// tablesForGoingBack are those of version 6 as this build writes them. They differ in the dates of repeats.
const tablesForGoingBack = "testdata/tables6_for_going_back.txt"

func atEachVersion(t *testing.T, test func(*testing.T, version.Number)) {
	for at := version.Oldest; at <= version.Newest; at++ {
		t.Run(fmt.Sprint("version ", at), func(t *testing.T) { test(t, at) })
	}
}

var (
	sleeper = hello{Client: "sleeper", Expiry: brokerlink.Forever, ReceiveMaximum: 2, Version5: true}
	meter   = hello{Client: "meter", Expiry: 3600, Will: offline, WillDelay: 30, Address: "192.0.2.7:50000"}
	large   = "large" + strings.Repeat(" ", copiedBytes)
)

// fillEveryTable leaves a session in each of the states that one can be stored in.
func fillEveryTable(r *rig) {
	for _, h := range r.hosts {
		h.stream.member = 1 // as when the tables of version 4 were written
	}
	a := r.client(sleeper, filter{Text: "news/+", QoS: 2, Identifier: 7, RetainAsPublished: true}, filter{Text: "$share/g/job", QoS: 1})
	m := r.client(meter)
	if r.facts.View.Version >= backstopSince {
		m.confirm()
	}
	for range trailPage {
		m.publish(message{Topic: "unheard", QoS: 1}, "fills a page")
	}
	r.hosts[1].client(hello{Client: "lamp", Clean: true}, filter{Text: "command"})
	m.publish(message{Topic: "news/a", QoS: 2}, "received")
	m.publish(message{Topic: "news/b", QoS: 1, Retain: true, Lifetime: 600}, large)
	m.publish(message{Topic: "job", QoS: 1, Properties: []byte{0}}, "waits")
	r.settle()
	a.send(brokerlink.Receive, 1, nil)
	a.subscribe(filter{Text: "news/b"}).leave()
	m.close()
	r.hosts[1].vanish()
	source := r.client(hello{Client: "source"})
	source.publish(message{Topic: "command"}, "on")
	source.leave()
	r.hosts[2].connect(hello{Client: "lamp", Clean: true})
	r.settle()
	r.hosts[2].away = true
	r.hosts[0].connect(hello{Client: "lamp", Clean: true})
	r.settle()
}

func (s *tables) String() string {
	var text strings.Builder
	for table, pairs := range s {
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			fmt.Fprintf(&text, "%d %x %+q\n", table, key, pairs[key])
		}
	}
	fmt.Fprintf(&text, "port - %+q\n", wire.MustJSON(terms{
		Port: &port{Flow: 1, Heard: []heard{{Filter: "a", From: 2, Until: 3, Copies: true}}}, heritage: heritage{4, true, true}, Ended: true, Overdue: true, Grace: 5,
		renewal: renewal{Stale: 5}, Former: &former{true},
	}))
	return text.String()
}

func readTables(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheStoredTablesKeepTheirFormat(t *testing.T) { atEachVersion(t, checkFormat) }

func checkFormat(t *testing.T, at version.Number) {
	r := newRig(t)
	r.facts.View.Version = at
	fillEveryTable(r)
	for table := waitingTable; table < tableCount; table++ {
		if len(r.saved[table]) == 0 && (table != trailTable || at == 6) {
			t.Errorf("table %d has %d keys", table, len(r.saved[table]))
		}
	}
	if *rewrite && at == version.Newest {
		if err := os.WriteFile(tablesFiles[at], []byte(r.saved.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	file := tablesFiles[at]
	if at == 6 {
		file = tablesForGoingBack
	}
	if got := r.saved.String(); got != readTables(t, file) {
		t.Fatalf("the tables differ from %s:\n%s", file, got)
	}
}

func TestTablesThatWereStoredEarlierKeepTheirMeaning(t *testing.T) {
	t.Run("version 4", func(t *testing.T) { checkMeaning(t, 4) })
	t.Run("version 5", func(t *testing.T) { checkMeaning(t, 5) })
	atEachVersion(t, checkMeaning)
}

func checkMeaning(t *testing.T, at version.Number) {
	r := newRig(t)
	for line := range strings.Lines(readTables(t, tablesFiles[at])) {
		fields := strings.SplitN(strings.TrimSpace(line), " ", 3)
		if table, err := strconv.Atoi(fields[0]); err == nil {
			key, _ := hex.DecodeString(fields[1])
			value, _ := strconv.Unquote(fields[2])
			r.saved[table][string(key)] = []byte(value)
		}
	}
	for _, h := range r.hosts {
		h.restart()
	}
	r.elect()
	r.tick(2 * time.Second)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "news/+", QoS: 1}, filter{Text: "state"})
	watcher.expect("news/b=large q1 retained for 598s")
	a := r.client(sleeper)
	if !a.orders[0].Again || a.orders[1].Kind != brokerlink.PubRel {
		t.Fatalf("the session was resumed with %.300v", a.orders)
	}
	a.send(brokerlink.Complete, 1, nil)
	a.expect("news/b=large q1 retained for 598s by [7]", "job=waits q1", "news/b=large q0 retained for 598s")
	r.hosts[1].client(hello{Client: "lamp", Clean: true}, filter{Text: "command"}).expect("command=on q0")
	r.wait(28 * time.Second)
	watcher.expect("state=offline q0")
	r.client(meter).publish(message{Topic: "news/a", QoS: 2}, "received")
	watcher.expect()
	if pages := len(r.saved[trailTable]); pages > 0 {
		t.Errorf("%d pages of a trail are left", pages)
	}
}
