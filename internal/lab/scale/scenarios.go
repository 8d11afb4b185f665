package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

const kiB, miB = 1 << 10, 1 << 20

// Each program that is not empty has an input "in" and an output "out".
var scenarios = map[string]struct {
	program string
	play    func(*run)
}{
	"values":         {pipe("display"), largeValues},
	"bulk-losses":    {bulkProgram(), bulkLosses},
	"medium-losses":  {bulkProgram(), mediumLosses},
	"backlog":        {pipe("absent"), backlog},
	"backlog-edits":  {expiringProgram(""), editedBacklog},
	"limit":          {pipe("absent"), limit},
	"state":          {table("storage"), state},
	"far-state":      {table(far), farState},
	"timers":         {timersProgram, timers},
	"crowd":          {crowdProgram(), crowd},
	"effect":         {"", effect},
	"members":        {pipe("display"), members},
	"slow-holder":    {pipe("display"), slowHolder},
	"slow-component": {slowProgram, slowComponent},
}

// Scenarios lists the names that Run takes.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

func pipe(needs string) string {
	return fmt.Sprintf(`
input "in" {
  type  = string
  needs = ["sensor"]
}
output "out" {
  from  = in
  needs = [%q]
}`, needs)
}

func largeValues(r *run) {
	for _, size := range []int{kiB, 64 * kiB, miB, 4 * miB, 16 * miB} {
		count := r.scaled(128 * miB / size)
		r.phase(fmt.Sprintf("%d values of %d KiB", count, size/kiB), count*size/miB, "MiB", func() error {
			return r.pass(count, texts(size), texts(size))
		})
	}
	r.phase("one byte over 16 MiB", 0, "", func() error {
		_, err := r.refused("in", 1, texts(16*miB+1), "16 MiB")
		return err
	})
	passed := make(chan error, 1)
	go func() { passed <- r.pass(16, texts(16*miB), texts(16*miB)) }()
	r.rest("more of 16 MiB", 500*time.Millisecond)
	r.lose("the leader is killed among them", func() error { return <-passed })
}

func backlog(r *run) {
	count := r.scaled(miB)
	r.phase(fmt.Sprintf("%d values of 1 KiB wait", count), count/kiB, "MiB", func() error { return r.send("in", count, texts(kiB)) })
	r.lose("the leader is killed", func() error { return nil })
	r.phase("a holder joins", count/kiB, "MiB", r.join)
	r.phase("the output is placed and drains", count/kiB, "MiB", func() error {
		return errors.Join(r.client.Offer(r.ctx, "host4", []string{"absent"}), r.expect("out", count, texts(kiB)))
	})
	r.rest("afterwards", 2*time.Second)
}

// displays wait beside the output of expiringProgram, and keep their values for displayKeep.
const displays, displayKeep = 25, 5 * time.Second

// expiringProgram numbers texts on a holder, for an output and displays that have no host.
func expiringProgram(moreFields string) string {
	program := fmt.Sprintf(`
input "in" {
  type  = string
  needs = ["sensor"]
}
fold "counted" {
  from  = in
  needs = ["storage"]
  start = 0
  next  = state + 1
  emit  = { n = state, text = value }
}
map "typed" {
  from = counted
  type = { n = int, text = string%s }
  to   = { n = value.n, text = value.text }
}
output "out" {
  from  = typed
  needs = ["absent"]
}`, moreFields)
	for n := range displays {
		program += fmt.Sprintf("\noutput \"wall%d\" {\n from = typed\n needs = [\"absent\"]\n keep = %q\n}", n, displayKeep)
	}
	return program
}

// editedBacklog takes a backlog through a deploy that widens it, an expiry and a lost leader.
func editedBacklog(r *run) {
	const size = 8 * kiB // They are random, so that the disks hold all of that.
	count := r.scaled(miB * kiB / size)
	r.phase(fmt.Sprintf("%d values of 8 KiB wait", count), count*size/miB, "MiB", func() error { return r.send("in", count, texts(size)) })
	r.phase("a deploy widens them", 0, "", func() error {
		return errors.Join(r.body.Deploy(r.ctx, pulseProgram+expiringProgram(", note = optional(string)")), r.settle())
	})
	r.rest("they pass the displays' keep", displayKeep+time.Second)
	r.lose("the leader is killed", func() error { return r.send("in", 1, func(int) []byte { return text(count, size) }) })
	drained := make(chan error, 1)
	r.phase("the output is placed", 0, "", func() error {
		go func() {
			drained <- r.expect("out", count+1, func(i int) []byte { return fmt.Appendf(nil, `{"n":%d,"note":null,"text":%s}`, i+1, text(i, size)) })
		}()
		return r.client.Offer(r.ctx, "host4", []string{"display", "absent"})
	})
	r.lose("the leader is killed in the drain", func() error { return <-drained })
	r.phase("the displays have missed them", 0, "", func() error {
		err := r.send("in", 1, texts(1))
		for n := 0; n < displays && err == nil; n++ {
			err = r.expectMissed(fmt.Sprint("wall", n), count)
		}
		return err
	})
}

// expectMissed requires that an output's first value comes after so many, and is told to.
func (r *run) expectMissed(output string, least int) error {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	receiver, err := r.client.Receiver(ctx, output, bodyline.ReceiverOptions{})
	if err != nil {
		return err
	}
	d, err := receiver.Next(ctx)
	if err == nil && (d.Seq <= uint64(least) || d.Missed != d.Seq-1 || !bytes.HasPrefix(d.Value, fmt.Appendf(nil, `{"n":%d,`, d.Seq))) {
		err = fmt.Errorf("%s begins with number %d, after %d missed, which is %.40s", output, d.Seq, d.Missed, d.Value)
	}
	return errors.Join(err, receiver.Close(r.ctx))
}

func limit(r *run) {
	bytes, saved := int64(r.scaled(256*miB)), 0
	r.phase(fmt.Sprintf("values wait until %d MiB is full", bytes/miB), 0, "", func() (err error) {
		if _, err = r.client.Set(r.ctx, bodyline.SettingsChange{LimitBytes: &bytes}); err == nil {
			saved, err = r.refused("in", int(2*bytes/kiB), texts(kiB), "limit")
		}
		return err
	})
	r.rest(fmt.Sprintf("full, with %d MiB saved", saved/kiB), time.Second)
	r.phase("the output is placed and drains", saved/kiB, "MiB", func() error {
		return errors.Join(r.client.Offer(r.ctx, "host4", []string{"absent"}), r.expect("out", saved, texts(kiB)))
	})
	r.rest("afterwards", time.Second)
	r.phase("the input takes values again", 0, "", func() error { return r.pass(1000, texts(kiB), texts(kiB)) })
}

// table keeps a text for each key. An empty text only asks for the end of the one that is kept.
func table(needs string) string {
	return fmt.Sprintf(`
type "Entry" {
  key  = int
  text = string
}
input "in" { type = Entry }
fold "table" {
  from  = in
  needs = [%q]
  key   = value.key
  start = ""
  next  = value.text == "" ? state : value.text
  emit  = substr(previous, 0, 16)
}
output "out" { from = table }`, needs)
}

// scatter spreads numbers over the key space, without collisions.
func scatter(i int) uint32 { return uint32(i) * 2654435761 }

// fill stores keys texts of this size, and returns a function that looks some of them up.
func (r *run) fill(keys, size int) (lookUp func(count int) error) {
	r.phase(fmt.Sprintf("%d keys of %d bytes are stored", keys, size), keys, "keys", func() error {
		return r.pass(keys,
			func(i int) []byte { return fmt.Appendf(nil, `{"key":%d,"text":%s}`, scatter(i), text(i, size)) },
			func(int) []byte { return []byte(`""`) })
	})
	asked := 0
	return func(count int) error {
		pick := func(i int) int { return int(scatter(asked+i) % uint32(keys)) }
		defer func() { asked += count }()
		return r.pass(count,
			func(i int) []byte { return fmt.Appendf(nil, `{"key":%d,"text":""}`, scatter(pick(i))) },
			func(i int) []byte { return text(pick(i), 16) })
	}
}

func state(r *run) {
	keys, lookUps := r.scaled(256*kiB), 20_000
	lookUp := r.fill(keys, 4*kiB)
	r.phase("random keys are updated", lookUps, "keys", func() error { return lookUp(lookUps) })
	r.lose("the leader is killed", func() error { return lookUp(1) })
	r.phase("a holder joins", keys/256, "MiB", r.join)
	r.phase("a backup is made", keys/256, "MiB", func() error { return r.client.Backup(r.ctx, io.Discard) })
	r.phase("random keys are updated", lookUps, "keys", func() error { return lookUp(lookUps) })
}

func farState(r *run) {
	lookUps := r.scaled(100_000)
	lookUp := r.fill(r.scaled(1_000_000), 100)
	r.phase("random keys are updated", lookUps, "keys", func() error { return lookUp(lookUps) })
	r.lose("the leader is killed", func() error { return lookUp(1000) })
}

// timersProgram holds each number for 10 s, and speaks when those that came out add up to 0.
const timersProgram = `
input "in" { type = int }
debounce "waiting" {
  from = in
  key  = value
  for  = "10s"
}
fold "fired" {
  from  = waiting
  start = 0
  next  = state + value
  when  = state == 0
}
output "out" { from = fired }`

func number(i int) []byte { return strconv.AppendInt(nil, int64(i), 10) }

func timers(r *run) {
	count := r.scaled(100_000)
	r.phase(fmt.Sprintf("%d timers are set", count), count, "timers", func() error {
		return r.send("in", count, func(i int) []byte {
			if i == 0 {
				return number(-count * (count - 1) / 2)
			}
			return number(i)
		})
	})
	r.rest("they wait", time.Second)
	r.lose("the leader is killed", func() error { return nil })
	r.phase("they fire", 0, "", func() error { return r.expect("out", 1, func(int) []byte { return number(0) }) })
}

func members(r *run) {
	count := r.scaled(200_000)
	pass := func() error { return r.pass(count, texts(64), texts(64)) }
	r.phase("small values, 5 members", count, "values", pass)
	r.phase("11 more join, all with storage", 0, "", func() (err error) {
		for range 11 {
			err = errors.Join(err, r.join())
		}
		return err
	})
	r.phase("small values, 16 members", count, "values", pass)
	r.rest("calm", 2*time.Second)
	r.lose("the leader is killed", func() error { return nil })
	r.phase("a 17th is refused", 0, "", func() error {
		if r.join() == nil {
			return errors.New("it got in")
		}
		return nil
	})
}

func slowHolder(r *run) {
	count := r.scaled(256 * kiB)
	pass := func() error { return r.pass(count, texts(kiB), texts(kiB)) }
	r.phase("values of 1 KiB", count/kiB, "MiB", pass)
	r.phase("a holder's syncs now take 200 ms", 0, "", func() error {
		slow, err := r.find(func(s *bodyline.Status) string {
			return s.Holders[(slices.Index(s.Holders, s.Leader)+1)%len(s.Holders)]
		})
		if err != nil {
			return err
		}
		slow.Kill()
		return errors.Join(slow.Change(func(c *hosts.Conditions) { c.SyncDelay = "200ms" }), slow.Start(r.ctx), r.settle())
	})
	r.rest("calm", time.Second)
	r.phase("values of 1 KiB", count/kiB, "MiB", pass)
	r.rest("afterwards", 3*time.Second)
}

// slowProgram shares a host with the pulse, and takes time in proportion to each value.
const slowProgram = `
input "in" { type = int }
map "slow" {
  from  = in
  needs = ["storage"]
  to    = sum([for i in range(value) : i % 2])
}
output "out" { from = slow }`

func slowComponent(r *run) {
	for _, terms := range []int{2_000, 20_000, 200_000} {
		count := r.scaled(100_000_000 / terms)
		r.phase(fmt.Sprintf("%d sums of %d terms", count, terms), count, "values", func() error {
			return r.pass(count, func(int) []byte { return number(terms) }, func(int) []byte { return number(terms / 2) })
		})
	}
}
