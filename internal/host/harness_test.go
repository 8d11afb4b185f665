package host

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// patience bounds every wait, and is far more than any needs on an idle machine.
const patience = 30 * time.Second

var storageOnly = []string{view.Storage}

func testOptions(t *testing.T, name string) Options {
	return Options{
		Dir: filepath.Join(t.TempDir(), name), MarkerDir: filepath.Join(t.TempDir(), "markers"),
		Listen: "127.0.0.1:0", Workers: 2, Registry: kinds.Builtin(), Conditions: &Conditions{},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("host", name),
	}
}

func open(t *testing.T, options Options) *Host {
	t.Helper()
	h, err := Open(options)
	must(t, err)
	t.Cleanup(func() { must(t, h.Abort()) })
	return h
}

func run(t *testing.T, options Options) *Host {
	t.Helper()
	h := open(t, options)
	h.Start()
	return h
}

func runHosts(t *testing.T, count int) []*Host {
	var hosts []*Host
	for i := range count {
		hosts = append(hosts, run(t, testOptions(t, fmt.Sprint("host", i+1))))
	}
	return hosts
}

// form makes a Body of hosts that all offer storage, and waits until all of them hold it.
func form(t *testing.T, hosts []*Host) []*Body {
	t.Helper()
	founder, err := hosts[0].Init("host1", storageOnly)
	must(t, err)
	bodies := []*Body{founder}
	for _, h := range hosts[1:] {
		bodies = append(bodies, join(t, founder, h, storageOnly))
	}
	for _, b := range bodies {
		await(t, b, "all are holders", func(s body.Status) bool {
			return s.Majority && len(s.Up) == len(hosts) && len(s.View.Holders.Voters) == len(hosts) && len(s.View.Holders.Outgoing) == 0
		})
	}
	return bodies
}

func join(t *testing.T, through *Body, h *Host, offers []string) *Body {
	t.Helper()
	return joinOn(t, through, h, Terms{Offers: offers, MembersAt: []string{"127.0.0.0/8"}})
}

func joinOn(t *testing.T, through *Body, h *Host, terms Terms) *Body {
	t.Helper()
	name := filepath.Base(h.Dir())
	secret := ident.Sum([]byte(name))
	submit(t, through, record.Command{Invite: &view.Invite{Secret: secret, Expires: time.Now().Add(time.Hour).UnixNano()}})
	member := view.Member{Name: name, Key: h.Key(), Offers: terms.Offers, Addrs: h.Addrs()}
	submit(t, through, record.Command{Join: &record.Join{Secret: secret, Member: member}})
	eventually(t, "the join is in the view", func() bool { return through.View().MemberByKey(h.Key()) != nil })
	admitted, err := through.Admit(through.View().MemberByKey(h.Key()))
	must(t, err)
	b, err := h.Add(through.View(), admitted, terms)
	must(t, err)
	return b
}

// submit saves a command, trying again for as long as the member is unavailable.
func submit(t *testing.T, b *Body, command record.Command) {
	t.Helper()
	eventually(t, "the command is saved", func() bool {
		memberRun := b.Current()
		if memberRun == nil {
			return false
		}
		outcome := make(chan *body.Error, 1)
		memberRun.Do(func(m *body.Member) { m.Submit(command, func(_ record.Result, err *body.Error) { outcome <- err }) })
		select {
		case err := <-outcome:
			if err != nil && err.Code != body.Unavailable {
				t.Fatal(err)
			}
			return err == nil
		case <-memberRun.Done():
		case <-time.After(patience):
		}
		return false
	})
}

var barrier = record.Command{Barrier: &struct{}{}}

// await waits for a member's status to satisfy holds.
func await(t *testing.T, b *Body, what string, holds func(body.Status) bool) (status body.Status) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for b.Call(ctx, func(m *body.Member) { status = m.Status() }) != nil || !holds(status) {
		if within(ctx.Done(), 5*time.Millisecond) {
			t.Fatalf("never happened: %s\nstatus: %+v\nview: %+v", what, status, status.View)
		}
	}
	return status
}

func hears(count int) func(body.Status) bool {
	return func(s body.Status) bool { return s.Majority && len(s.Up) == count }
}

var eventually = testkit.Poller(5*time.Millisecond, patience)

var must = testkit.Must
