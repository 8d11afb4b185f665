package host

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestOnlyTheSystemsOwnLinksOfferWhatTheyLeadTo(t *testing.T) {
	mine := t.TempDir()
	testkit.Must(t, os.Symlink("/sys/class/net/lo", filepath.Join(mine, "lo")))
	for _, c := range []struct {
		folder, named string
		listed        bool
	}{
		{"/sys/class/net", "/sys/class/net/lo/statistics/rx_bytes", true},
		{"/sys/class", "/sys/class/net/lo/mtu", true},
		{"/sys/class/mem", "/sys/class/net/lo/mtu", false},
		{"/sys/class/net/lo", "/sys/class/net/lo/subsystem", false},
		{"/dev", "/dev/fd", false},
		{mine, mine + "/lo/mtu", false},
	} {
		path, err := resolve(c.named)
		testkit.Must(t, err)
		if got := listedIn([]string{c.folder}, c.named, path); got != c.listed {
			t.Errorf("%s in %s: got %v", c.named, c.folder, got)
		}
	}
	for folder, want := range map[string]string{mine: "through a link", mine + "/by-id": "no such file"} {
		if err := whyOutside([]string{folder}, folder+"/lo"); !strings.Contains(err.Error(), want) {
			t.Errorf("in %s: got %v, want %q", folder, err, want)
		}
	}
}
