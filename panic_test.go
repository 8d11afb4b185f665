package bodyline_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/component"
)

// journal/bugs/own-panic-fails-a-value.md
func TestAStandardKindThatPanicsFailsAValueOnlyIfItDoesSoAgain(t *testing.T) {
	t.Parallel()
	for _, apart := range []bool{false, true} {
		var slipped atomic.Bool
		host, err := bodyline.StartHost(bodyline.HostOptions{Dir: t.TempDir(), Listen: "127.0.0.1:0", Kinds: []component.Kind{{
			Name: "buggy", Standard: true, Unbounded: apart, Build: func(b component.Builder) component.Processor {
				in, out := component.Reads[int64](b), component.Emits[int64](b)
				return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
					if !slipped.Swap(true) || in.Get(v) == 2 {
						panic("a bad index")
					}
					return out.Emit(ctx, in.Get(v))
				})
			}}}})
		must(t, err)
		t.Cleanup(func() { must(t, host.Close()) })
		client := found(t, host, "storage")
		_, err = client.Deploy(t.Context(), bodyline.DeployRequest{Source: `
input "numbers" { type = int }
buggy "it" { from = numbers }
output "out" { from = it }`})
		must(t, err)
		sender, err := client.Sender(t.Context(), "numbers", bodyline.SenderOptions{})
		must(t, err)
		for n := range 4 {
			sender.Send(n + 1)
		}
		for output, values := range map[string][]string{"out": {"1", "3"}, "errors": {"a bad index"}} {
			receiver, err := client.Receiver(t.Context(), output, bodyline.ReceiverOptions{})
			must(t, err)
			for _, want := range values {
				if d, err := receiver.Next(t.Context()); err != nil || !strings.Contains(string(d.Value), want) {
					t.Fatalf("%s gave %s, not %s: %v", output, d.Value, want, err)
				}
			}
		}
	}
}
