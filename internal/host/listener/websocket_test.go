package listener

import (
	"net/netip"
	"testing"
)

func TestAClientThatNamesTheBrokerAsItsOriginIsNoPage(t *testing.T) {
	dialled := netip.MustParseAddrPort("100.64.7.2:9001")
	for origin, foreign := range map[string]bool{
		"https://100.64.7.2:9001": false, "https://pi.lan:9001": false,
		"https://100.64.7.2:8080": true, "https://100.64.7.3:9001": true, "https://example.com:9001": true,
	} {
		if isForeign(origin, dialled) != foreign {
			t.Errorf("%s: foreign should be %v", origin, foreign)
		}
	}
}
