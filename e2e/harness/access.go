package harness

import (
	"slices"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

const TwoApps = `
input "ask" { type = int }
output "told" { from = ask }
input "private_in" { type = int }
output "private_out" { from = private_in }
`

// Confined issues a token with the given flags, for a caller of the device.
func (d *Device) Confined(name string, flags ...string) Caller {
	token := Fetch[bodyline.Token](d.T, append([]string{"token", "issue", name, "--dir", d.Dir}, flags...)...)
	here := slices.IndexFunc(token.Hosts, func(h protocol.Contact) bool { return h.Name == d.Name })
	return Caller{T: d.T, Host: token.Hosts[here], Token: token.Token}
}

// As gives the flags with which a token is used at a device.
func (d *Device) As(token bodyline.Token, args ...string) []string {
	for _, host := range token.Hosts {
		if host.Name == d.Name {
			args = append(args, "--addr", host.Addrs[0], "--key", host.Key.String())
		}
	}
	return append(args, "--token", token.Token)
}
