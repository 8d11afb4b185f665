package cli

import (
	"context"
	cryptorand "crypto/rand"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

//go:embed demo.hcl
var demoSource string

const demoName = "bodyline-demo"

func (k *cluster) show(ctx context.Context, p *page, status *api.Status) {
	p.line("Body %.12s is running on %d hosts, led by %s.\n", k.Body, len(k.Hosts), status.Leader)
	p.line("HOST\tPID\tOFFERS\tMQTT\tRUNS")
	for _, c := range k.Hosts {
		var runs []string
		for _, name := range slices.Sorted(maps.Keys(status.Placement)) {
			if status.Placement[name] == c.Name {
				runs = append(runs, name)
			}
		}
		p.line("%s\t%d\t%s\t%s\t%s", c.Name, c.PID, list(c.Offers), c.MQTT, brief(runs))
	}
	for _, change := range changes(&api.Status{Majority: true, Placement: status.Placement, Members: status.Members}, status) {
		p.line("%s", change)
	}
	k.showLink(ctx, p, status)
	p.line("From another terminal, in this folder:")
	if victim := k.victim(status); victim != nil {
		p.line("  kill -9 %d\t# lose %s, and watch the Body carry on", victim.PID, victim.Name)
	}
	p.line("  %s status --dir %s", ownCommand(), shellWord(k.host(status.Host).Dir))
	k.showBroker(ctx, p, status)
	p.line("Ctrl-C stops all the hosts; run this again to resume.\n")
}

// ownCommand is what the user types to start this program again from the same folder.
func ownCommand() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return commandFor(os.Args[0], info)
	}
	return shellWord(os.Args[0])
}

func commandFor(binary string, info *debug.BuildInfo) string {
	if pkg, inModule := strings.CutPrefix(info.Path, info.Main.Path); inModule && builtByGoRun(binary) {
		if _, err := os.Stat("." + pkg); err == nil {
			return "go run " + shellWord("."+pkg)
		}
	}
	return shellWord(binary)
}

// builtByGoRun reports whether a binary lies where the go command deletes it.
func builtByGoRun(binary string) bool { return strings.Contains(binary, "/go-build") }

// showBroker gives the user "up" a new password, and suggests clients at hosts that the suggested kill spares.
func (k *cluster) showBroker(ctx context.Context, p *page, status *api.Status) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	user := api.MQTTUser{Name: "up", Password: cryptorand.Text()[:12]}
	if err := k.host(status.Host).with(k.Body, func(c *client.Client) error { return c.SetMQTTUsers(ctx, user) }); err != nil {
		p.line("The MQTT broker has no user: %v", err)
		return
	}
	spared := slices.DeleteFunc(slices.Clone(k.Hosts), func(c *child) bool { return c == k.victim(status) })
	login := func(c *child) string {
		ip, port, _ := net.SplitHostPort(c.MQTT)
		return fmt.Sprintf("-h %s -p %s -u %s -P %s", ip, port, user.Name, user.Password)
	}
	p.line("The hosts are also one MQTT broker. With any client, at any of them:")
	p.line("  mosquitto_sub %s -t '#' -v", login(spared[0]))
	message := "-t TOPIC -m MESSAGE"
	if status.Program == demoName {
		message = `-t demo/readings -m '{"room":"attic","tenths":251}'`
	}
	p.line("  mosquitto_pub %s %s", login(spared[len(spared)-1]), message)
}

func brief(names []string) string {
	const most = 6
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", list(names[:most]), len(names)-most)
	}
	return list(names)
}

// victim picks the host whose loss shows most: the one with the demo's state, or else the leader.
func (k *cluster) victim(status *api.Status) *child {
	if status.Survives == 0 {
		return nil
	}
	if c := k.host(status.Placement["totals"]); c != nil {
		return c
	}
	return k.host(status.Leader)
}

// narrate tells what happens to the Body until ctx ends, and plays the demo if asked to.
func (k *cluster) narrate(ctx context.Context, last *api.Status, demo bool) error {
	c, err := client.Connect(client.Options{Dir: k.host(last.Host).Dir, Body: k.Body})
	if err != nil {
		return err
	}
	defer c.Close()
	var tellers sync.WaitGroup
	defer tellers.Wait()
	for _, host := range k.Hosts {
		tellers.Go(func() {
			select {
			case <-host.exited:
				fmt.Fprintf(stdout, "* %s (pid %d) has stopped. Bring it back with: %s run --dir %s\n", host.Name, host.PID, ownCommand(), shellWord(host.Dir))
			case <-ctx.Done():
			}
		})
	}
	if demo {
		tellers.Go(func() { play(ctx, feedReadings, c) })
		tellers.Go(func() { play(ctx, showScreen, c) })
	}
	for range ticks(ctx, 250*time.Millisecond) {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		status, err := c.Status(asking)
		cancel()
		if err != nil || status.Epoch < last.Epoch {
			continue
		}
		for _, change := range changes(last, status) {
			fmt.Fprintln(stdout, "*", change)
		}
		last = status
	}
	return nil
}

func ticks(ctx context.Context, interval time.Duration) func(func() bool) {
	return func(yield func() bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for yield() {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return
			}
		}
	}
}

// changes describes how one status differs from the one before.
func changes(before, after *api.Status) (lines []string) {
	switch {
	case before.Majority && !after.Majority && after.Survives == 0:
		lines = append(lines, "No majority: "+after.Reason)
	case !before.Majority && after.Majority:
		lines = append(lines, "The Body has a majority, led by "+after.Leader+".")
	}
	groups := map[string][]string{}
	for name, host := range after.Placement {
		if from := before.Placement[name]; from == "" {
			groups["placed on "+host] = append(groups["placed on "+host], name)
		} else if from != host {
			move := "moved from " + from + " to " + host
			groups[move] = append(groups[move], name)
		}
	}
	for name, reason := range after.Refused {
		if before.Refused[name] != reason {
			groups["refused: "+reason] = append(groups["refused: "+reason], name)
		}
	}
	for _, what := range slices.Sorted(maps.Keys(groups)) {
		slices.Sort(groups[what])
		lines = append(lines, fmt.Sprintf("Epoch %d: %s %s.", after.Epoch, brief(groups[what]), what))
	}
	return lines
}

// play runs one half of the demo. It may end early, as when the user's own recv takes over.
func play(ctx context.Context, part func(context.Context, *client.Client) error, c *client.Client) {
	if err := part(ctx, c); err != nil && ctx.Err() == nil {
		fmt.Fprintln(stdout, "* The demo steps aside:", err)
	}
}

func feedReadings(ctx context.Context, c *client.Client) error {
	sender, err := c.Sender(ctx, "readings", client.SenderOptions{OnOutcome: func(o client.Outcome) {
		if o.Outcome != client.Saved && ctx.Err() == nil {
			fmt.Fprintf(stdout, "  reading %d is %s: %s\n", o.N, o.Outcome, o.Reason)
		}
	}})
	if err != nil {
		return err
	}
	rooms := []string{"hall", "kitchen", "study"}
	n := 0
	for range ticks(ctx, time.Second) {
		room := n % len(rooms)
		sender.Send(map[string]any{"room": rooms[room], "tenths": 170 + 20*room + rand.IntN(30)})
		n++
	}
	return sender.Close(ctx)
}

func showScreen(ctx context.Context, c *client.Client) error {
	receiver, err := c.Receiver(ctx, "screen", client.ReceiverOptions{})
	if err != nil {
		return err
	}
	defer func() {
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = receiver.Close(closing) // At worst the next run shows a line again.
	}()
	for {
		delivery, err := receiver.Next(ctx)
		if err != nil {
			return err
		}
		var notice string
		if err := json.Unmarshal(delivery.Value, &notice); err != nil {
			return err
		}
		fmt.Fprintf(stdout, "  #%d on %s: %s\n", delivery.Seq, delivery.Host, notice)
		receiver.Ack(delivery.Seq)
	}
}
