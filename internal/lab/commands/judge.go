// Package commands checks an expiry from outside. Phones send commands that carry their own sending time, and a program
// passes each to every lock. All are real Paho and MQTT.js clients, each behind a link that dies or is not read at times.
//
// No command may reach a lock late, and each that a host has acknowledged must reach every lock or be quoted in a report.
// Only these are excused:
//
//   - A wait before the first sending reaches a host. If only repeats arrive, the command counts from when it left its phone.
//   - Whatever follows once the lock's machine has the command, and at QoS 2 its release, such as a wait for a slow reader.
//   - A packet that has left: one that is on its way, or that a host which was then paused cannot recall.
//
// At QoS 0, the report of a lost connection cannot quote what was on it, and need only name the lock.
// Pictures have no expiry, and must all reach the locks whose sessions last.
package commands

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// expiry is that of every lock's mqtt_out.
	expiry = 2 * time.Second
	// onItsWay is how late a packet may arrive that left in time. A kernel resends one after 200 ms.
	onItsWay = 250 * time.Millisecond
)

// A label begins each payload: its sender, and the microsecond of its sending by lab.Now.
var labels = regexp.MustCompile(`(phone\d+|camera)@(\d+);`)

func labelOf(sender string, at time.Duration) string {
	return fmt.Sprintf("%s@%d;", sender, at.Microseconds())
}

func sendingTime(label string) time.Duration {
	micros, _ := strconv.ParseInt(labels.FindStringSubmatch(label)[2], 10, 64)
	return time.Duration(micros) * time.Microsecond
}

func isPicture(label string) bool { return strings.HasPrefix(label, cameraName) }

// Tally counts what a run has shown. Those after Acknowledged count each lock's copy.
type Tally struct {
	Acknowledged int `json:"acknowledged"`
	Acted        int `json:"acted"`
	Quoted       int `json:"quoted"`
	// These are the excuses, in the package's order, and the losses at QoS 0 whose report only names the lock.
	SentLate     int `json:"sent_late"`
	ReadLate     int `json:"read_late"`
	PausedHost   int `json:"paused_host"`
	NamedAtQoS0  int `json:"named_at_qos_0"`
	PicturesOwed int `json:"pictures_owed"`
}

// arrival says that a lock's machine got a message from a host, and did not yet have it at a time.
type arrival struct {
	label, host string
	after       time.Duration
}

// lockRecord is all that is known of one lock.
type lockRecord struct {
	role
	subscribed bool
	arrivals   []arrival
	// held has, by identifier, the messages at QoS 2 that have yet to be released.
	held   map[uint16]string
	acted  map[string]time.Duration
	quoted map[string]bool
	// breaks are the times of the reports that it may have missed messages.
	breaks []time.Duration
}

// completedBy returns the message that a packet lets the lock act on, if any. At QoS 2, most clients wait for its release.
func (l *lockRecord) completedBy(pk *packet) (label string) {
	switch {
	case pk.kind() == pubrel:
		label = l.held[pk.id]
		delete(l.held, pk.id)
	case pk.qos() == 2:
		l.held[pk.id] = pk.label
	default:
		label = pk.label
	}
	return label
}

type pause struct {
	host        string
	from, until time.Duration
}

// judge gathers the facts, and gives its verdicts at the end.
type judge struct {
	mu sync.Mutex
	// began is when a message's first sending had reached a host's machine or, if none has, when its library had sent it.
	began        map[string]time.Duration
	acknowledged map[string]bool
	locks        []*lockRecord
	pauses       []pause
}

func newJudge(locks []role) *judge {
	j := &judge{began: map[string]time.Duration{}, acknowledged: map[string]bool{}}
	for _, r := range locks {
		j.locks = append(j.locks, &lockRecord{role: r, held: map[uint16]string{}, acted: map[string]time.Duration{}, quoted: map[string]bool{}})
	}
	return j
}

func (j *judge) note(change func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change()
}

// lock returns nil for any other client.
func (j *judge) lock(name string) *lockRecord {
	if i := slices.IndexFunc(j.locks, func(l *lockRecord) bool { return l.Name == name }); i >= 0 {
		return j.locks[i]
	}
	return nil
}

var (
	ownReport   = regexp.MustCompile(`^(client "|component )(door\d+|phone\d+|camera|presses)\b`)
	breakReport = regexp.MustCompile(`: may have missed |^a host was (lost with|out of reach)`)
)

// takeReport reports whether one of the broker's is about these clients or their program.
func (j *judge) takeReport(report string, at time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	subject := ownReport.FindStringSubmatch(report)
	for _, l := range j.locks {
		if breakReport.MatchString(report) && (strings.Contains(report, strconv.Quote(l.Name)) || strings.Contains(report, " more; ")) {
			l.breaks = append(l.breaks, at)
		}
		if subject != nil && subject[2] == l.Name {
			for _, label := range labels.FindAllString(report, -1) {
				l.quoted[label] = true
			}
		}
	}
	return subject != nil
}

// wasPaused reports whether a late message can have left before a pause of its host that lasted until it arrived.
func (j *judge) wasPaused(a arrival, due time.Duration) bool {
	return slices.ContainsFunc(j.pauses, func(p pause) bool {
		return p.host == a.host && j.began[a.label] < p.from && p.from < due && a.after < p.until+onItsWay
	})
}

// verdicts has a line for each message that came late, and for each that is so far unaccounted for.
func (j *judge) verdicts() (tally Tally, late, vanished []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for label := range j.acknowledged {
		if !isPicture(label) {
			tally.Acknowledged++
		}
	}
	for _, l := range j.locks {
		late = append(late, j.lateAt(l, &tally)...)
		vanished = append(vanished, j.vanishedAt(l, &tally)...)
	}
	slices.Sort(vanished)
	return tally, late, vanished
}

func (j *judge) lateAt(l *lockRecord, tally *Tally) (late []string) {
	limit := l.delay + expiry + onItsWay
	for _, a := range l.arrivals {
		switch born := j.began[a.label]; {
		case isPicture(a.label), a.after <= sendingTime(a.label)+limit:
		case a.after <= born+limit:
			tally.SentLate++
		case j.wasPaused(a, born+limit):
			tally.PausedHost++
		default:
			late = append(late, fmt.Sprintf("%v got %s from %s over %v after its expiry", l.role, a.label, a.host, (a.after-born-l.delay-expiry).Round(time.Millisecond)))
		}
	}
	for label, at := range l.acted {
		if isPicture(label) {
			continue
		}
		if tally.Acted++; at > j.began[label]+limit {
			tally.ReadLate++
		}
	}
	return late
}

func (j *judge) vanishedAt(l *lockRecord, tally *Tally) (vanished []string) {
	arrived := map[string]bool{}
	for _, a := range l.arrivals {
		arrived[a.label] = true
	}
	for label := range j.acknowledged {
		if isPicture(label) && (l.Clean || l.QoS == 0) {
			continue
		} else if isPicture(label) {
			tally.PicturesOwed++
		}
		switch {
		case arrived[label]:
		case l.quoted[label] && !isPicture(label):
			tally.Quoted++
		case l.QoS == 0 && slices.ContainsFunc(l.breaks, func(at time.Duration) bool { return at > j.began[label] }):
			tally.NamedAtQoS0++
		default:
			vanished = append(vanished, fmt.Sprintf("%v never got %s and no report quotes that", l.role, label))
		}
	}
	return vanished
}
