package broker

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// See journal/bugs/broker-qos0-losses-unreported.md.

func (c *conn) loseTheAddress() {
	c.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Lost: true}))
}

func TestTheClientsThatAShortCutTakesFromAHostAreReported(t *testing.T) {
	r := newRig(t)
	bell, door := r.hosts[1].client(hello{Client: "bell"}), r.hosts[1].client(hello{Client: "door"})
	r.hosts[1].vanish()
	r.client(hello{Client: "bell"})
	bell.loseTheAddress()
	door.loseTheAddress()
	r.hosts[1].away = false
	r.waitSeconds(2)
	r.expectReports(`a host was out of reach, and lost the Body's address with the connections of client "bell", client "door"; messages at QoS 0 that they sent meanwhile are lost`)
}

func TestAStopInOrderIsOnlyAPossibleLoss(t *testing.T) {
	r := newRig(t)
	bell := r.hosts[1].client(hello{Client: "bell"})
	r.elect()
	bell.loseTheAddress()
	r.settle()
	r.hosts[1].link.Leave()
	r.hosts[1].vanish()
	r.waitSeconds(6)
	if r.expectReports(); !slices.Equal(r.missed, []string{mayMissInMove, mayMissWithHost}) {
		t.Fatalf("the possible losses are %q", r.missed)
	}
}
