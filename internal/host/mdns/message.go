package mdns

import (
	"encoding/base32"
	"net/netip"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const (
	service = "._bodyline._tcp.local."
	// flushCache is the top bit of a class. It marks a record that has one owner.
	flushCache = 1 << 15
	ttlSeconds = 120
)

// A key in hexadecimal would be one character too long for a label.
var labels = base32.StdEncoding.WithPadding(base32.NoPadding)

func label(key ident.Key) string { return strings.ToLower(labels.EncodeToString(key[:])) }

func nameOf(key ident.Key) dns.Name { return dns.MustNewName(label(key) + service) }

func keyOf(name dns.Name) (key ident.Key, ok bool) {
	text, ours := strings.CutSuffix(strings.ToLower(name.String()), service)
	decoded, err := labels.DecodeString(strings.ToUpper(text))
	if !ours || err != nil || len(decoded) != len(key) {
		return key, false
	}
	return ident.Key(decoded), true
}

func question(keys []ident.Key) ([]byte, error) {
	var m dns.Message
	for _, key := range keys {
		m.Questions = append(m.Questions, dns.Question{Name: nameOf(key), Type: dns.TypeSRV, Class: dns.ClassINET})
	}
	return m.Pack()
}

func answer(key ident.Key, at netip.AddrPort) ([]byte, error) {
	target := dns.MustNewName(label(key) + ".local.")
	about := func(name dns.Name) dns.ResourceHeader {
		return dns.ResourceHeader{Name: name, Class: dns.ClassINET | flushCache, TTL: ttlSeconds}
	}
	m := dns.Message{
		Header:      dns.Header{Response: true, Authoritative: true},
		Answers:     []dns.Resource{{Header: about(nameOf(key)), Body: &dns.SRVResource{Port: at.Port(), Target: target}}},
		Additionals: []dns.Resource{{Header: about(target), Body: &dns.AResource{A: at.Addr().As4()}}},
	}
	return m.Pack()
}

// parse returns the hosts that a packet asks for, and the ports of those that it answers for.
// Most packets are other devices' business, and give neither.
func parse(packet []byte) (asked []ident.Key, ports map[ident.Key]uint16) {
	var m dns.Message
	if m.Unpack(packet) != nil {
		return nil, nil
	}
	if !m.Response {
		for _, q := range m.Questions {
			if key, ok := keyOf(q.Name); ok && (q.Type == dns.TypeSRV || q.Type == dns.TypeALL) {
				asked = append(asked, key)
			}
		}
		return asked, nil
	}
	ports = map[ident.Key]uint16{}
	for _, record := range m.Answers {
		srv, isSRV := record.Body.(*dns.SRVResource)
		if key, ok := keyOf(record.Header.Name); ok && isSRV && srv.Port != 0 {
			ports[key] = srv.Port
		}
	}
	return nil, ports
}
