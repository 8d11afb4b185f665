package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/view"
)

// inheritDevices settles what a recovered Body does with its ancestor's credentials, which a thief may have too.
// Unless the owner keeps them, tokens and the broker's certificate go, and its users are suspended with their queues.
// A token that could let in more, or that a thief's host may have issued, is never kept.
func (l *Ledger) inheritDevices(ancestor *view.View, keep bool) {
	next, founder := *l.View, view.Issuer{Member: l.View.Members[0].ID}
	for _, token := range ancestor.Tokens {
		if keep && token.Role != view.OwnerRole && !ancestor.Unconfirmed(token.Issuer) {
			token.Issuer = founder
			next.Tokens = append(next.Tokens, token)
		}
	}
	l.View = &next
	for _, user := range l.BrokerUsers() {
		trusted := keep && !ancestor.Unconfirmed(user.Issuer)
		user.Issuer, user.Suspended = founder, user.Suspended || !trusted && user.Name != ""
		savedShelf{l}.PutBrokerUser(user.Name, &user)
	}
	if !keep && len(l.BrokerCertificate()) > 0 {
		savedShelf{l}.PutBrokerCertificate(nil)
	}
}
