package kinds_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// movers gives, for each component, its block and all that it must emit. The inputs before and
// after are sent on either side of the move; both reads the two. Waits start before the move.
var movers = map[string]struct{ block, want string }{
	"fold":       {`from = both; start = 0; next = state + value`, `1 3 5 8`},
	"changed":    {`from = both`, `1 2 3`},
	"threshold":  {`from = both; on = value == 2; off = value == 3`, `true false`},
	"gate":       {`from = after; by = before; when = true; emit = latest`, `2 2`},
	"variable":   {`from = before; get = after; start = 0`, `0 1 2 2 2`},
	"combine":    {`from = { a = before, b = after }`, `{"a":2,"b":2} {"a":2,"b":3}`},
	"rate_limit": {`from = both; count = 3; every = "1h"`, `1 2 2`},
	"delay":      {`from = before; for = "1s"`, `1 2`},
	"held":       {`from = before; when = value == 2; for = "1s"`, `2`},
	"debounce":   {`from = before; key = value; for = "1s"`, `1 2`},
	"watchdog":   {`from = before; key = value; for = "1s"`, `{"key":"1","quiet":true} {"key":"2","quiet":true}`},
	"script": {`from = before; key = value; start = null; next = now + "1s"; deadline = state; timeout = null;
		send = value == null ? ["late"] : []`, `"late" "late"`},
	// This state is too large to travel with the plan, so the new host has to fetch it.
	"window": {`from = padded; count = 3`, `3`},
}

func moversProgram() string {
	src := `input "before" { type = int }; input "after" { type = int }; merge "both" { from = [before, after] }
		map "padded" {; from = both; to = "${value}${join("", [for i in range(50000) : "x"])}"; }
		map "window_size" {; from = window; to = length([for text in value : 1 if length(text) == 50001]); };`
	for kind, mover := range movers {
		shown := strings.Replace(kind, "window", "window_size", 1)
		src += fmt.Sprintf(`%s %[1]q {; needs = ["worker"]; %s; }; output "%[1]s_out" { from = %[3]s };`, kind, mover.block, shown)
	}
	return strings.ReplaceAll(src, ";", "\n")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestEveryStatefulKindMovesBetweenRealHosts(t *testing.T) {
	testkit.Long(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	start := func() *bodyline.Host {
		return must(bodyline.StartHost(bodyline.HostOptions{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	}
	home := start()
	defer home.Close()
	client := must(home.Connect(must(home.Found("home", "storage")).Body))
	defer client.Close()
	worker := func(name string) *bodyline.Host {
		host := start()
		must(host.Join(ctx, must(client.Invite(ctx, time.Minute)).Code, name, "worker"))
		return host
	}
	send := func(input string, values ...int) {
		sender := must(client.Sender(ctx, input, bodyline.SenderOptions{}))
		for _, v := range values {
			sender.Send(v)
		}
		must(0, sender.Close(ctx))
	}
	receivers, got := map[string]*bodyline.Receiver{}, map[string][]string{}
	receive := func(kind string, total int) {
		if receivers[kind] == nil {
			receivers[kind] = must(client.Receiver(ctx, kind+"_out", bodyline.ReceiverOptions{}))
		}
		for len(got[kind]) < total {
			delivery, err := receivers[kind].Next(ctx)
			if err != nil {
				t.Fatalf("%s, after %v: %v", kind, got[kind], err)
			}
			got[kind] = append(got[kind], string(delivery.Value))
		}
	}

	first := worker("first")
	must(client.Deploy(ctx, bodyline.DeployRequest{Source: moversProgram()}))
	send("before", 1, 2)
	receive("fold", 2)
	receive("variable", 3)
	must(0, first.Close())
	defer worker("second").Close()
	send("after", 2, 3)

	for kind, mover := range movers {
		if receive(kind, len(strings.Fields(mover.want))); strings.Join(got[kind], " ") != mover.want {
			t.Errorf("%s gave %v, want %s", kind, got[kind], mover.want)
		}
		must(0, receivers[kind].Close(ctx))
	}
}
