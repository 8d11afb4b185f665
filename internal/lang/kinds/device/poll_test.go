package device_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestOnlyAnActionThatAsksTheSameCanStandForAnother(t *testing.T) {
	t.Parallel()
	const request = `request "it" { ; from = in ; url = "http://meter.example" ; `
	for block, want := range map[string]bool{
		request + `}`: true,
		`exec "it" { ; from = in ; command = ["date"] ; }`:          true,
		request + `query = { since = value } ; }`:                   false,
		request + `headers = { Since = value } ; }`:                 false,
		request + `payload = map(int) ; emit = value[request] ; }`:  false,
		`file "it" { ; from = in ; path = "a" ; line = "alive" ; }`: false,
		`log "it" { ; from = in ; message = "alive" ; }`:            false,
	} {
		r := rig.New(t, "%s", block)
		for _, text := range []string{"a", "b"} {
			r.Elapsed += time.Second
			must(t, r.Processor.Process(r, 0, component.String(text)))
		}
		key := r.Effect.(interface{ PollKey(component.Value) string }).PollKey
		if got := key(r.Handed[0]) != "" && key(r.Handed[0]) == key(r.Handed[1]); got != want {
			t.Errorf("%s: %t", block, got)
		}
	}
}
