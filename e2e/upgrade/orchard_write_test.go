package upgrade

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

var orchardRelease = flag.String("orchard", "", "FORMAT,BINARY: write testdata/formats/orchard/FORMAT with that released binary")

// Run it as: go test ./e2e/upgrade -run TestWriteOrchards -orchard 3,BINARY
func TestWriteOrchards(t *testing.T) {
	format, binary, found := strings.Cut(*orchardRelease, ",")
	if !found {
		t.Skip("only with -orchard")
	}
	for name, end := range map[string]func(*oldOrchard){
		"unequal":     (*oldOrchard).endWithUnequalLogs,
		"overwritten": (*oldOrchard).endWithAnOverwrittenTail,
		"joint":       (*oldOrchard).endInAChangeOfHolders,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := &oldOrchard{t: t, binary: binary, root: t.TempDir(), gate: filepath.Join(t.TempDir(), "gate")}
			o.live()
			end(o)
			conditions, _ := filepath.Glob(lab.ConditionsFile(filepath.Join(o.root, "*")))
			for _, path := range conditions {
				Must(t, os.Remove(path))
			}
			Must(t, os.MkdirAll(filepath.Join(orchardArchives, format), 0o755))
			zipFolder(t, o.root, filepath.Join(orchardArchives, format, name+".zip"))
		})
	}
}

// oldOrchard is a Body that runs testdata/orchard.hcl on a released binary.
type oldOrchard struct {
	t            *testing.T
	binary, root string
	// gate is the file for which some of the program's commands wait.
	gate    string
	a, b, c *Device
}

func (o *oldOrchard) device(root, name string) *Device {
	d := &Device{T: o.t, Name: name, Dir: filepath.Join(root, name), Listen: VacantAddr(o.t), Conditions: map[string]any{}}
	Launchers.Store(d.Dir, []string{"env", "BODYLINE_CONDITIONS=" + lab.ConditionsFile(d.Dir), o.binary})
	d.Impose("link", "")
	return d
}

// live fills the Body, and leaves a in the lead with the numbers up to 20 saved. A backup makes its holder take a
// checkpoint, so a has nearly everything in a checkpoint, b has half, and c has everything only in its log.
func (o *oldOrchard) live() {
	t := o.t
	a := o.device(o.root, "a").Found("storage,exec,sensor,tools,a", "--mdns=false")
	o.a, o.b = a, o.device(o.root, "b").Join(a, "storage,b", "--mdns=false")
	o.c = o.device(o.root, "c").Join(a, "storage,c", "--mdns=false")
	a.Await("three holders", Whole)

	broker := testbroker.Start(t)
	program := strings.NewReplacer("GATE", o.gate, "FOLDER", filepath.Dir(o.gate), "BROKER", broker.URL).Replace(Read(t, "../testdata/orchard.hcl")) + Frames + counters
	a.Deploy(program)
	sendFile(a, 10)
	SendFrames(t, a.Dir, 1)
	receiveCounts(a, 1, 5)
	a.Send("guests", `"ann"`, `"ann"`)
	Expect(t, 0, "saved", `"bob"`, "send", "guests", "--sender", "~once", "--dir", a.Dir)
	o.leaveDoubts()
	o.b.Do("backup", filepath.Join(t.TempDir(), "backup"))

	a.Deploy(strings.Replace(program, "start = 0\n  next  = state + 1\n}\noutput \"visited\"",
		"migrate = { n = state * 10 }\n  start = { n = 0 }\n  next = { n = state.n + 1 }\n  emit = state.n\n}\noutput \"visited\"", 1))
	a.Send("guests", `"bob"`)
	SendFrames(t, a.Dir, 2)
	o.leaveCredentials()
	o.leavePayloads(broker)
	sendFile(a, 15)
	o.leaveWorkUnderWay()
	a.Do("backup", filepath.Join(o.root, "backup"))
	sendFile(a, 20)
	a.Await("the lead", func(s bodyline.Status) bool { return Whole(s) && s.Leader == "a" })
}

// leaveDoubts leaves order 1 done, and 2 and 3 in doubt.
func (o *oldOrchard) leaveDoubts() {
	a := o.a
	a.Send("orders", "1", "2", "3")
	a.Await("two doubts", func(bodyline.Status) bool {
		return len(Fetch[api.Losses](o.t, "losses", "--dir", a.Dir).Doubts) == 2
	})
	a.Do("offer", "--drop", "tools")
	a.Await("no host for act", func(s bodyline.Status) bool { return s.Refused["act"] != "" })
}

func (o *oldOrchard) leaveCredentials() {
	for name, role := range map[string]string{"user": "use", "revoked": "owner"} {
		token := strings.TrimSpace(o.a.Do("token", "issue", name, "--role", role))
		Must(o.t, os.WriteFile(filepath.Join(o.root, name+".token"), []byte(token), 0o600))
	}
	o.a.Do("token", "revoke", "revoked")
	o.a.Do("label", "street=elm")
	o.a.Do("set", "limit", "3GiB")
}

// leavePayloads kills two distant hosts after what they took in is saved, and before their steps arrive. It then removes them.
// The first also leaves actions in three outboxes. In that of act, the retry of order 3 then waits behind order 4.
func (o *oldOrchard) leavePayloads(broker *testbroker.Broker) {
	a := o.a
	killWhenWaiting := func(d *Device, components ...string) {
		a.Await("saved payloads", func(bodyline.Status) bool {
			flows := a.Traffic().Components
			return !slices.ContainsFunc(components, func(name string) bool { return flows[name].Waiting == 0 })
		})
		d.Kill()
		a.Do("remove", d.Name)
	}
	shed := o.device(o.t.TempDir(), "shed").Join(a, "exec,sensor,shed,cellar,tools,edited", "--mdns=false")
	a.AwaitUp("shed")
	a.Send("questions", "6")
	a.Send("orders", "0")
	a.Send("chores", "0")
	time.Sleep(2 * time.Second) // No report shows a claim.
	a.Send("orders", "4")
	a.Send("chores", "8181")
	for _, delay := range []string{"", "100ms", "200ms", "300ms"} { // A sudden delay would pass for a loss.
		shed.Impose("link", delay)
		time.Sleep(2 * time.Second)
	}
	Must(o.t, os.WriteFile(o.gate, nil, 0o600))
	broker.Publish("door", "open", false)
	killWhenWaiting(shed, "ask", "meter", "gauge", "door")
	a.Do("settle", "act", "3", "retry")
	a.Send("orders", "5")

	porch := o.device(o.t.TempDir(), "porch")
	porch.Impose("link", "300ms")
	killWhenWaiting(porch.Join(a, "porch", "--mdns=false"), "bell")
}

// leaveWorkUnderWay leaves an unnamed sender, a reader and a tap open, and an action claimed.
func (o *oldOrchard) leaveWorkUnderWay() {
	Start(o.t, "recv", "gauged", "--dir", o.a.Dir)
	Start(o.t, "tap", "numbers", "thirds", "--dir", o.a.Dir)
	o.openSender("jobs", "1")
	time.Sleep(time.Second) // No report shows a claim.
}

func (o *oldOrchard) openSender(input, first string) *Process {
	sender := Start(o.t, "send", input, "--dir", o.a.Dir)
	o.t.Cleanup(func() { _ = sender.Cmd.Process.Kill() }) // It may have ended.
	_, err := io.WriteString(sender.Stdin, first+"\n")
	Must(o.t, err)
	sender.LineWith("saved")
	return sender
}

// strandAVisit saves a visit by cy, and kills a with a second one in its log that no other holder has.
func (o *oldOrchard) strandAVisit(killedToo ...*Device) {
	sender := o.openSender("guests", `"cy"`)
	o.a.Impose("link", "2s")
	time.Sleep(20 * time.Millisecond)
	_, err := io.WriteString(sender.Stdin, "\"cy\"\n")
	Must(o.t, err)
	time.Sleep(30 * time.Millisecond)
	Must(o.t, sender.Cmd.Process.Kill())
	KillTogether(append(killedToo, o.a)...)
}

// endWithUnequalLogs leaves c without the last saved values, and a with one more than was saved.
func (o *oldOrchard) endWithUnequalLogs() {
	o.c.Kill()
	sendFile(o.a, 25)
	o.strandAVisit(o.b)
}

// endWithAnOverwrittenTail leaves a with entries in whose place a later leader has saved others.
func (o *oldOrchard) endWithAnOverwrittenTail() {
	o.strandAVisit()
	o.b.Await("another leader", func(s bodyline.Status) bool { return s.Majority && s.Leader != "a" })
	sendFile(o.b, 25)
	KillTogether(o.b, o.c)
}

// endInAChangeOfHolders kills all hosts while d is taking the place of c.
func (o *oldOrchard) endInAChangeOfHolders() {
	d := o.device(o.root, "d").Join(o.a, "storage,c", "--mdns=false")
	o.a.Await("a standby", func(s bodyline.Status) bool { return Whole(s) && len(s.Standbys) == 1 })
	o.a.Send("guests", `"cy"`)
	sendFile(o.a, 25)
	all := []*Device{o.a, o.b, o.c, d}
	for _, delay := range []string{"30ms", "60ms", "120ms"} {
		for _, d := range all {
			d.Impose("link", delay)
		}
		time.Sleep(2 * time.Second)
	}
	Start(o.t, "remove", "c", "--dir", o.a.Dir)
	o.a.Await("both sets of holders", func(s bodyline.Status) bool { return len(s.Outgoing) > 0 })
	KillTogether(all...)
}
