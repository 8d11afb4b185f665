package host

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestABodyResumesAfterEveryHostRestartsAndOneMoves(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	id := form(t, hosts)[0].ID()
	for _, h := range hosts {
		must(t, h.Abort())
	}
	hosts[2].options.Listen = None
	for i, h := range hosts {
		hosts[i] = run(t, h.options)
	}
	for _, h := range hosts {
		await(t, h.Body(id), "the new address is recorded", func(s body.Status) bool {
			return hears(3)(s) && len(s.View.MemberByName("host3").Addrs) == 0
		})
		submit(t, h.Body(id), barrier)
	}
}

func TestALeavingLeaderHandsOverAndCanReturn(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	bodies := form(t, hosts)
	status := await(t, bodies[0], "a leader", hears(3))
	leader := slices.IndexFunc(hosts, func(h *Host) bool { return h.Key() == status.View.Member(status.Leader).Key })
	hosts[leader].Leave(t.Context())
	if after := await(t, bodies[leader], "any status", func(body.Status) bool { return true }); after.Leader == status.Leader {
		t.Fatalf("Leave returned while its host led: %+v", after)
	}
	hosts[leader].Resume()
	submit(t, bodies[leader], barrier)
	must(t, hosts[leader].Close())
	await(t, bodies[(leader+1)%3], "the others carry on", hears(2))
}

func TestAPanicRestartsOnlyItsOwnMember(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "host1")
	options.Workers = 1
	hosts := []*Host{run(t, options)}
	faulty, sound := form(t, hosts)[0], form(t, hosts)[0]
	first, neighbour, changed := faulty.Current(), sound.Current(), faulty.Changed()
	if err := first.Call(t.Context(), func(*body.Member) { panic("on purpose") }); !errors.Is(err, ErrStopped) {
		t.Fatalf("the call gave %v", err)
	}
	<-changed
	submit(t, faulty, barrier)
	if faulty.Current() == first || sound.Current() != neighbour {
		t.Fatal("the wrong members restarted")
	}
}

func TestAStuckLoopIsDownForItsPeers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := runHosts(t, 3)
	bodies := form(t, hosts)
	release := make(chan struct{})
	bodies[0].Current().Do(func(*body.Member) { <-release })
	eventually(t, "the watchdog notices", func() bool { return hosts[0].Health().Stuck == 1 })
	await(t, bodies[1], "the others carry on", hears(2))
	close(release)
	await(t, bodies[1], "it returns", hears(3))
}

func TestAStoppedBodyLeavesItsNeighboursAlone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := runHosts(t, 3)
	stopped, neighbour := form(t, hosts), form(t, hosts)
	memberRun := neighbour[0].Current()
	must(t, hosts[0].SetConditions(Conditions{Stopped: []ident.Body{stopped[0].ID()}}))
	await(t, stopped[1], "the others carry on", hears(2))
	await(t, neighbour[1], "the neighbour has all its members", hears(3))
	must(t, hosts[0].SetConditions(Conditions{}))
	submit(t, stopped[0], barrier)
	if neighbour[0].Current() != memberRun {
		t.Fatal("the neighbour restarted")
	}
}

func TestAHostCutOffByNameHasNoMajority(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := runHosts(t, 3)
	bodies := form(t, hosts)
	must(t, hosts[0].SetConditions(Conditions{Cut: []string{"host2", "host3"}, Deaf: []string{"*"}}))
	await(t, bodies[0], "it refuses", func(s body.Status) bool { return !s.Majority })
	await(t, bodies[1], "the others carry on", hears(2))
	must(t, hosts[0].SetConditions(Conditions{}))
	await(t, bodies[0], "it returns", hears(3))
}

func TestAMemberOutlivesItsFullDisk(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	bodies := form(t, hosts)
	must(t, hosts[2].SetConditions(Conditions{DiskFull: true}))
	submit(t, bodies[0], barrier)
	await(t, bodies[2], "it serves without storage", func(s body.Status) bool { return s.Majority && strings.Contains(s.Disk, "not working") })
	if hosts[2].Health().Storage == "" {
		t.Fatal("the host claims to be healthy")
	}
	must(t, hosts[2].SetConditions(Conditions{}))
	await(t, bodies[2], "its storage is back", func(s body.Status) bool { return s.Majority && s.Disk == "" })
	must(t, hosts[0].Abort())
	submit(t, bodies[2], barrier)
}

func TestAHostStopsDespiteAStalledDisk(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 1)
	b := form(t, hosts)[0]
	must(t, hosts[0].SetConditions(Conditions{DiskStalled: true}))
	must(t, b.Call(t.Context(), func(m *body.Member) { m.Submit(barrier, func(record.Result, *body.Error) {}) }))
	must(t, hosts[0].Close())
	if Running(hosts[0].Dir()) {
		t.Fatal("the folder is still locked")
	}
}

func TestAHostThatDeclinesOpensItsStoreOnlyOnceItOffersStorage(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	must(t, hosts[1].Abort())
	declining := hosts[1].options
	declining.Hold = new(false)
	hosts[1] = run(t, declining)
	founder := form(t, hosts[:1])[0]
	b := join(t, founder, hosts[1], []string{"display"})
	await(t, b, "it has joined", hears(2))
	if _, err := os.Stat(filepath.Join(hosts[1].Dir(), dataFolder)); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the data folder: %v", err)
	}
	submit(t, b, record.Command{Update: &record.Update{Name: "host2", Offers: &storageOnly}})
	await(t, b, "it has a store", func(body.Status) bool { return hosts[1].storage.peek() != nil })
}

func TestASurvivorFoundsANewBodyAndForgetsTheOld(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	lost := form(t, hosts)[0].ID()
	if _, err := hosts[0].Salvage(lost); err == nil {
		t.Fatal("a running host was salvaged")
	}
	for _, h := range hosts {
		must(t, h.Abort())
	}
	survivor := open(t, hosts[1].options)
	image, err := survivor.Salvage(lost)
	must(t, err)
	heir, err := survivor.Recover("heir", storageOnly, image)
	image.Close()
	must(t, err)
	survivor.Start()
	must(t, survivor.Forget(lost))
	submit(t, heir, barrier)

	found, err := hostdir.Inspect(survivor.Dir())
	must(t, err)
	if len(found.Views) != 1 || found.Views[0].Ancestor != lost || found.Views[0].Body == lost {
		t.Fatalf("the identity holds %+v", found.Views)
	}
}

func TestReadingsReachAFileOnceThroughAHandOver(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, folder := runHosts(t, 3), t.TempDir()
	for _, h := range hosts {
		must(t, h.identity.resources(ident.Body{}).SetFolders([]string{folder}))
	}
	bodies := form(t, hosts)
	for _, h := range hosts {
		offers := []string{view.Storage, "sensor", "files"}
		submit(t, bodies[0], record.Command{Update: &record.Update{Name: filepath.Base(h.Dir()), Offers: &offers}})
	}
	diary, err := program.Compile("diary.hcl", []byte(`
		sensor "ticks" {
		  every    = "10ms"
		  simulate = n
		}
		fold "count" {
		  from  = ticks
		  start = 0
		  next  = state + 1
		}
		file "diary" {
		  from = count
		  path = "diary"
		  line = "${value}"
		}`), hosts[0].options.Registry, nil)
	must(t, err)
	submit(t, bodies[0], record.Command{Deploy: &record.Deploy{Program: diary}})

	var lines []string
	grow := func() {
		want := len(lines) + 10
		eventually(t, "the diary grows", func() bool {
			text, _ := os.ReadFile(filepath.Join(folder, "diary"))
			lines = strings.Fields(string(text[:bytes.LastIndexByte(text, '\n')+1]))
			return len(lines) >= want
		})
	}
	grow()
	for _, h := range hosts {
		h.Leave(t.Context())
		grow()
		must(t, h.Abort())
		await(t, run(t, h.options).Body(bodies[0].ID()), "it is back", hears(3))
	}
	grow()
	for i, line := range lines {
		if line != strconv.Itoa(i+1) {
			t.Fatalf("line %d is %s", i+1, line)
		}
	}
}

func TestJoiningOneBodyDoesNotWaitForAnother(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	founder := form(t, hosts[:1])[0]
	other := founder.ID()
	other[0]++
	defer hosts[1].holdMembership(other)()
	await(t, join(t, founder, hosts[1], storageOnly), "it has joined", hears(2))
}
