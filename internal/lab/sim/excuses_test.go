package sim

import (
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestEachExcuseQuotesThePromises(t *testing.T) {
	promises, err := os.ReadFile("../../../docs/promises.md")
	testkit.Must(t, err)
	for _, why := range []excuse{fullDisks, disputed, narrowLinks, strained, crowdedHosts} {
		if !strings.Contains(string(promises), string(why)) {
			t.Errorf("the promises no longer say %q", why)
		}
	}
}
