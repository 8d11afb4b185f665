package harness

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/coop"
)

// Coop is an operator, and hosts that are known by name.
type Coop struct {
	*testing.T
	root, Key string
	Hosts     map[string]*Process
}

func NewCoop(t *testing.T) *Coop {
	t.Parallel()
	e := &Coop{T: t, root: t.TempDir(), Hosts: map[string]*Process{}}
	e.Key = Decode[struct{ Key string }](t, e.Coop(0, "", "init"))[0].Key
	return e
}

func (e *Coop) Dir(name string) string { return filepath.Join(e.root, name) }

func (e *Coop) Coop(status int, saying string, args ...string) string {
	e.Helper()
	return Expect(e.T, status, saying, "", append([]string{"coop", "--operator", e.Dir("operator"), "--json"}, args...)...)
}

func (e *Coop) On(name string, args ...string) string {
	e.Helper()
	return Succeed(e.T, append(args, "--dir", e.Dir(name))...)
}

func (e *Coop) Run(name string) {
	e.Hosts[name] = Start(e.T, "run", "--dir", e.Dir(name), "--listen", "127.0.0.1:0", "--json", "--tethered")
	e.Hosts[name].Line()
}

// Found makes a Body of one host, both with this name, and adds it.
func (e *Coop) Found(name string, offers ...string) {
	e.Run(name)
	e.On(name, "init", "--name", name, "--offer", strings.Join(append(offers, "storage"), ","))
	e.On(name, "status", "--wait")
	e.On(name, "label", "name="+name)
	e.Add(name)
}

func (e *Coop) Add(name string) {
	found := Decode[struct{ Addr, Key string }](e.T, e.Coop(0, "", "admit", e.Key, "--dir", e.Dir(name)))[0]
	e.Coop(0, "", "add", found.Addr, found.Key)
}

func (e *Coop) Invite(name string) string { return strings.TrimSpace(e.On(name, "invite")) }

func (e *Coop) Join(name, through, offers string) {
	e.On(name, "join", e.Invite(through), "--name", name, "--offer", offers)
}

// Listed returns the only Body's members, once it needs no attention.
func (e *Coop) Listed(through string) []api.MemberSummary {
	e.Helper()
	Await(e.T, e.Dir(through), "a settled Body", func(s bodyline.Status) bool { return s.Settled && len(s.Troubles) == 0 })
	return Decode[coop.Body](e.T, e.Coop(0, "", "list"))[0].Members
}

// HomeWithRemote makes a Body of the hosts oak and old, whose remote holder nas was invited by old.
func (e *Coop) HomeWithRemote() {
	e.Found("oak")
	e.Run("old")
	e.Run("nas")
	e.Join("old", "oak", "storage")
	e.On("nas", "join", Fetch[struct{ Code string }](e.T, "invite", "--remote", "--dir", e.Dir("old")).Code, "--name", "nas")
	Await(e.T, e.Dir("oak"), "three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
}
