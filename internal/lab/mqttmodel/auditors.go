package mqttmodel

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// AddAuditors adds the clients that judge a message's age and the owner's reports. It returns a function that names the lock's host.
func (h *Home) AddAuditors(clock Clock) (lockHost func() string) {
	now := func() time.Duration {
		now, _ := clock()
		return now
	}
	l := &lock{home: h, now: now, savedAt: map[job]time.Duration{}}
	h.lock, h.meter = l, &meter{home: h, got: map[int]bool{}}
	h.Clients = append(h.Clients, l, h.meter, &gauge{meter: h.meter}, &phone{home: h, clock: clock}, &phone{home: h, clock: clock, qos: 1})
	return func() string { return l.Host }
}

// staleAge is a little over the time for which a lost session gathers messages.
const staleAge = 70 * time.Second

// lock has a clean session, and hears the counts at QoS 0. After a long absence, it must get nothing from its beginning.
type lock struct {
	connection
	home *Home
	now  func() time.Duration
	// savedAt has when each number of QoS 2 was acknowledged.
	savedAt map[job]time.Duration
	// It last got a packet at heardAt, and last came back from a long absence at backAt.
	heardAt, backAt time.Duration
}

func (l *lock) noteSaved(topic string, n int) {
	if l != nil {
		l.savedAt[job{topic, n}] = l.now()
	}
}

func (l *lock) Connect(line Line) {
	if l.now() > l.heardAt+staleAge {
		l.backAt = l.now()
	}
	l.heardAt = l.now() // The broker may take this connection, even if its answer is lost.
	l.connect(line, brokerlink.Hello{Client: "lock", Clean: true})
}

func (l *lock) Act() bool { return true }

func (l *lock) Take(o brokerlink.Order) {
	switch l.heardAt = l.now(); o.Kind {
	case brokerlink.ConnAck:
		l.subscribe(0, "qos2/+")
	case brokerlink.Deliver:
		topic, n := l.read(o)
		if at, known := l.savedAt[job{topic, n}]; known && !o.Retain && at < l.backAt-staleAge {
			l.home.judge.Report(history.StaleRead, "mqtt: the lock got %d on %s, which was saved %v before it came back", n, topic, l.backAt-at)
		}
	}
}

const meterTopic = "$meter"

// meter counts at QoS 0. Each of its connections that loses a number must be in a report.
type meter struct {
	rover
	home *Home
	// sentOn has the connection of each number, and got those that the gauge has had since it subscribed.
	connections int
	sentOn      []int
	got         map[int]bool
	gauged      bool
}

func (m *meter) Connect(line Line) {
	m.connections++
	m.connect(line, brokerlink.Hello{Client: "meter", Clean: true})
}

func (m *meter) Take(brokerlink.Order) {}

func (m *meter) Act() bool {
	if m.gauged && !m.home.Quiet {
		m.Send(brokerlink.Publish, 0, brokerlink.Message{Topic: meterTopic, Payload: fmt.Append(nil, len(m.sentOn))}.Encode())
		m.sentOn = append(m.sentOn, m.connections)
	}
	return m.home.Quiet || m.rover.Act()
}

// AuditorSource is what a Home with auditors adds to Source. It passes the meter's numbers on at a QoS that loses none.
const AuditorSource = `
mqtt_in "mqtt_meter" { topic = "$meter" }

mqtt_out "mqtt_gauge" {
  from  = mqtt_meter
  topic = "$gauge"
}
`

// gauge is the lasting session that gets them.
type gauge struct {
	connection
	meter *meter
}

func (g *gauge) Connect(line Line) {
	g.connect(line, brokerlink.Hello{Client: "gauge", Expiry: brokerlink.Forever})
}

func (g *gauge) Act() bool { return true }

func (g *gauge) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		g.subscribe(1, "$gauge")
	case brokerlink.SubAck:
		g.meter.gauged = true
	case brokerlink.Deliver:
		_, n := g.read(o)
		g.meter.got[n] = true
	}
}

var countedInReport = regexp.MustCompile(`^client "meter"[^:]*: dropped (\d+)|^a host was lost .* and (\d+) more;`)

// Unreported returns nil if the broker's reports account for every connection of the meter whose numbers have not all arrived.
func (h *Home) Unreported(reports []string) error {
	lossy, reported := map[int]bool{}, 0
	for n, connection := range h.meter.sentOn {
		if !h.meter.got[n] {
			lossy[connection] = true
		}
	}
	for _, report := range reports {
		count := 0
		if match := countedInReport.FindStringSubmatch(report); match != nil {
			count, _ = strconv.Atoi(match[1] + match[2])
		}
		if reported += count; strings.HasPrefix(report, "a host was lost") {
			reported += strings.Count(report, `client "meter"`)
		}
	}
	if reported < len(lossy) {
		return fmt.Errorf("the meter lost messages on %d connections, and the reports account for %d", len(lossy), reported)
	}
	return nil
}
