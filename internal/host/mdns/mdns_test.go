package mdns

// These tests open no socket. Those that do run inside network namespaces.

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

var server, pi = ident.Key{1}, ident.Key{2}

func packed(t testing.TB) func([]byte, error) []byte {
	return func(packet []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return packet
	}
}

func TestAFullQuestionFitsOnePacket(t *testing.T) {
	keys := make([]ident.Key, keysPerQuestion)
	for i := range keys {
		keys[i][0] = byte(i)
	}
	packet := packed(t)(question(keys))
	if asked, _ := parse(packet); !slices.Equal(asked, keys) || len(packet) > 1200 {
		t.Errorf("%d bytes ask for %v", len(packet), asked)
	}
}

func TestOnlyAFewLocalAnswersToItsOwnQuestionsCount(t *testing.T) {
	var found []string
	f := &Finder{
		config:   Config{Found: func(_ ident.Key, addrs []string) { found = addrs }},
		networks: []*network{{prefix: netip.MustParsePrefix("192.0.2.1/24")}},
		answers:  map[ident.Key][]string{server: nil},
	}
	hear := func(key ident.Key, from string) {
		f.hear(packed(t)(answer(key, netip.MustParseAddrPort("203.0.113.1:7447"))), netip.MustParseAddr(from))
	}
	hear(pi, "192.0.2.9")
	hear(server, "198.51.100.9")
	for _, last := range []string{"2", "2", "3", "4", "5", "6"} {
		hear(server, "192.0.2."+last)
	}
	if want := []string{"192.0.2.2:7447", "192.0.2.3:7447", "192.0.2.4:7447", "192.0.2.5:7447"}; !slices.Equal(found, want) {
		t.Errorf("found %v", found)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(packed(f)(question([]ident.Key{server, pi})))
	f.Add(packed(f)(answer(server, netip.MustParseAddrPort("192.0.2.2:7447"))))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if asked, ports := parse(packet); len(asked) > 0 && len(ports) > 0 {
			t.Error("one packet both asks and answers")
		}
	})
}
