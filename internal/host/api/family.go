package api

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// checkLink finds now what would otherwise fail only on the phone.
func checkLink(r *Request, needsTiles bool, person string) error {
	v, program := r.Body.View(), r.Body.Program()
	if needsTiles && program != nil && program.Hash == v.Program && program.Tiles == nil {
		return api.Errorf(body.Rejected, `the program has no tiles, so the family would see nothing; add one for each thing that they may use, as in tile "lamp" {}, or give --role use`)
	}
	name := api.PersonPrefix + person
	if person != "" && !tiles.IsPerson(person) {
		return api.Errorf(body.Rejected, tiles.PersonRule)
	} else if slices.ContainsFunc(v.Tokens, func(t view.Token) bool { return t.Name == name }) {
		return api.Errorf(body.Rejected, "%s is signed in already; choose another name for a second device, or first run `bodyline token revoke %s`", person, name)
	}
	return nil
}

// maxScreenOffers keeps the View small, which holds every token.
const maxScreenOffers = 16

// screenOffers returns all that a screen with these words offers, or nil if there are none.
func screenOffers(v *view.View, words []string) ([]string, error) {
	switch {
	case len(words) == 0:
		return nil, nil
	case len(words) > maxScreenOffers:
		return nil, api.Errorf(body.Rejected, "a screen offers %d words at most", maxScreenOffers)
	}
	offers := []string{shape.Display}
	for _, word := range words {
		if !tiles.IsPerson(word) {
			return nil, api.Errorf(body.Rejected, "a screen cannot offer %q: %s", word, tiles.PersonRule)
		} else if !slices.Contains(offers, word) {
			offers = append(offers, word)
		}
	}
	return offers, nil
}

var errSpent = api.Errorf(api.Denied, "this name has been revoked, or has signed in by another link, since this one was made; `bodyline page` prints a new one")

// voidLinks revokes a name under which nobody is signed in. Only the host that made a link knows of it, so the chain has to tell that one.
func voidLinks(r *Request, name string) (any, error) {
	ending := view.Ending{Secret: ident.Sum(api.NewSecret()), Name: name}
	if _, err := access.Submit(r.Context(), r.Body, record.Command{End: &ending}); err != nil {
		return nil, err
	}
	// A link may have been used just before that record.
	if _, err := access.UpToDate(r.Context(), r.Body); err != nil {
		return nil, access.WithDoubt(err, true)
	}
	report := api.Ended{Tokens: []string{}, Invites: []string{}, Admitted: []string{}}
	tokens := r.Body.View().Tokens
	if i := slices.IndexFunc(tokens, func(t view.Token) bool { return t.Name == name }); i >= 0 {
		return report, revoke(r.Context(), r.Body, view.Ending{Secret: tokens[i].Secret, Name: name})
	}
	report.OnlyLinks = true
	return report, nil
}

// checkUnspent fails if the link's person has signed in or been revoked since it was made, at any host. Otherwise a link
// that was left over would undo the revocation of that sign-in.
func (p pass) checkUnspent(ctx context.Context) error {
	b := p.issuer.Body
	if p.person == "" || b.View().Height == p.height {
		return nil
	}
	answer, err := access.Ask(ctx, b, body.Question{History: true})
	if err != nil {
		return err
	}
	for _, link := range slices.Backward(answer.History) {
		var c record.Command
		if link.Height <= p.height {
			break
		} else if err := json.Unmarshal(link.Record, &c); err != nil {
			return err
		} else if name := api.PersonPrefix + p.person; c.Grant != nil && c.Grant.Name == name || c.End != nil && c.End.Name == name {
			return errSpent
		} else if link.Height == p.height+1 {
			return nil
		}
	}
	return errLink // The chain is no longer kept that far back.
}

// isSpent is for a visit that has begun, which a passing failure to read the chain must not end.
func (p pass) isSpent(ctx context.Context) bool { return errors.Is(p.checkUnspent(ctx), errSpent) }

// SendFromPage sends one value that a tile has permitted. Requests with the same Idempotency-Key enter once, at whichever members they arrive.
func (s *Server) SendFromPage(r *Request, tile *shape.Tile, content []byte) (client.Outcome, error) {
	if r.Grant.Role == api.Family {
		r.Grant.Role = api.Use // for this one value
	}
	if err := r.Grant.Allow(api.Use); err != nil {
		return client.Outcome{}, err
	}
	// The sender is named after the tile, which a rename of the input leaves alone.
	return s.sendAlone(r, tile.Set, hookSender(r, tile.Name), func(*value.Type) ([]byte, error) { return content, nil })
}
