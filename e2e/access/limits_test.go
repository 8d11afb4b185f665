package access

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The command checks a program before it sends it, so these go to the host through the API.
func TestAHostRefusesProgramsThatWouldEndIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	c, err := bodyline.Connect(bodyline.Options{Dir: dir})
	Must(t, err)
	defer c.Close()
	chain := func(length int) string {
		var text strings.Builder
		for n := range length {
			fmt.Fprintf(&text, "c%d = const.c%d+1\n", n, n+1)
		}
		return fmt.Sprintf("name = string(const.c0)\nconst {\n%sc%d = 1\n}\n", &text, length)
	}
	module := "input \"i\" { type = int }\nwasm \"w\" {\nfrom = i\ntype = int\nmodule = \"m\"\n}\n"
	for refusal, request := range map[string]bodyline.DeployRequest{
		"400000 words": {Source: chain(250_000)},
		"5000 deep":    {Source: chain(10_000)},
		"malformed":    {Source: module, Files: map[string][]byte{"m": []byte("\x00asm\x01\x00\x00\x00\x0a\x05\xff\xff\xff\xff\x0f")}},
	} {
		_, err := c.Deploy(t.Context(), request)
		if failure, ok := errors.AsType[*bodyline.Error](err); !ok || !strings.Contains(failure.Reason, refusal) {
			t.Errorf("want %q, got %.200v", refusal, err)
		}
	}
	SendNumbers(t, dir, 1, 3)
	ReceiveSums(t, dir, 1, 3)
}
