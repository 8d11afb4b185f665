package bodyline_test

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestACustomKindThatHangsFailsOnlyItsValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hang := make(chan struct{})
	defer close(hang)
	host, err := bodyline.StartHost(bodyline.HostOptions{Dir: t.TempDir(), Listen: "127.0.0.1:0", Kinds: []component.Kind{{
		Name: "moody", Build: func(b component.Builder) component.Processor {
			in, out := component.Reads[int64](b), component.Emits[int64](b)
			return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
				if in.Get(v) == 1 {
					<-hang
				}
				return out.Emit(ctx, in.Get(v))
			})
		}}}})
	must(t, err)
	defer func() { must(t, host.Close()) }()
	client := found(t, host, "storage")
	_, err = client.Deploy(t.Context(), bodyline.DeployRequest{Source: `
input "numbers" { type = int }
moody "moody" { from = numbers }
output "late" { from = moody }
output "prompt" { from = numbers }`})
	must(t, err)
	sender, err := client.Sender(t.Context(), "numbers", bodyline.SenderOptions{})
	must(t, err)
	expect := func(output string, values ...string) {
		receiver, err := client.Receiver(t.Context(), output, bodyline.ReceiverOptions{})
		must(t, err)
		for _, want := range values {
			if d, err := receiver.Next(t.Context()); err != nil || !strings.Contains(string(d.Value), want) {
				t.Fatalf("%s gave %s, not %s: %v", output, d.Value, want, err)
			}
		}
	}
	sender.Send(1)
	sender.Send(2)
	expect("prompt", "1", "2")
	before, err := client.Status(t.Context())
	if must(t, err); len(before.Troubles) > 0 {
		t.Errorf("the other path waited for %+v", before.Troubles)
	}
	expect("errors", "took more than 10s")
	expect("late", "2")
	after, err := client.Status(t.Context())
	if must(t, err); after.Epoch != before.Epoch {
		t.Errorf("the Body went from epoch %d to %d", before.Epoch, after.Epoch)
	}
}
