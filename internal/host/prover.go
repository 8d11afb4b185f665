package host

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Admit signs for a member whose join is saved, so that it can prove it to those who were away.
func (b *Body) Admit(member *view.Member) (admission.Chain, error) {
	chain, err := b.admission.Extend(b.host.Certificate().PrivateKey.(crypto.Signer), b.id, member)
	return chain.Trimmed(b.View()), err
}

// Admission is this host's own proof of its join.
func (b *Body) Admission() admission.Chain { return b.admission }

// prover is a Host as a transport.Prover. Its proof is an admission.Claim, its news is its View, and its notices are body.Notice.
type prover Host

func (p *prover) Proof(id ident.Body, peer ident.Key) []byte {
	b := (*Host)(p).Body(id)
	if b == nil {
		return nil
	}
	self := b.View().MemberByKey(p.identity.key)
	if self == nil {
		return nil
	}
	return admission.Claim{ID: self.ID, Chain: b.admission.Opening()}.Encode()
}

func (p *prover) Explain(id ident.Body, question []byte) []byte {
	b := (*Host)(p).Body(id)
	if b == nil {
		return nil
	}
	return b.admission.Page(p.identity.key, question)
}

func (p *prover) News(id ident.Body, peer ident.Key) ([]byte, error) {
	b := (*Host)(p).Body(id)
	if b == nil {
		return nil, errNotJoined(id)
	}
	return json.Marshal(b.ViewFor(peer))
}

func (p *prover) Led(ctx context.Context, id ident.Body) (led bool) {
	b := (*Host)(p).Body(id)
	return b != nil && b.Call(ctx, func(m *body.Member) { led = m.Led() }) == nil && led
}

func (p *prover) Judge(ctx context.Context, id ident.Body, caller ident.Key, proof []byte, ask transport.Ask) ([]byte, func([]byte) error, error) {
	b := (*Host)(p).Body(id)
	if b == nil {
		return nil, nil, errNotJoined(id)
	}
	// A host listens before its members have started, and a no would send the caller away for a while.
	if _, err := b.Await(ctx); err != nil {
		return nil, nil, err
	}
	judged := b.View()
	finding, err := admission.DecodeClaim(proof).Examine(judged, caller, ask)
	if err != nil {
		return nil, nil, err
	}
	var notice body.Notice
	switch err := b.Call(ctx, func(m *body.Member) { notice = m.Answer(caller, finding, judged) }); {
	case err != nil:
		return nil, nil, err
	case notice != body.Notice{}:
		return wire.MustJSON(notice), nil, nil
	case !finding.BringsNews():
		return nil, nil, admission.ErrNoNews
	}
	return nil, func(news []byte) error { return b.learn(ctx, judged, caller, finding, news) }, nil
}

func (p *prover) Notify(ctx context.Context, id ident.Body, peer ident.Key, encoded []byte) error {
	b := (*Host)(p).Body(id)
	if b == nil {
		return errNotJoined(id)
	}
	var notice body.Notice
	if err := json.Unmarshal(encoded, &notice); err != nil {
		return err
	}
	return b.Call(ctx, func(m *body.Member) { m.Notify(peer, notice) })
}

// learn gives the Member the View of a caller that has proved to have joined since judged.
func (b *Body) learn(ctx context.Context, judged *view.View, caller ident.Key, finding admission.Finding, news []byte) error {
	view := &view.View{}
	if err := json.Unmarshal(news, view); err != nil {
		return err
	}
	if !finding.Believes(view) {
		return errors.New("a blind holder may pass on only what the home has sealed")
	}
	newcomer := view.MemberByKey(caller)
	if newcomer == nil {
		return errors.New("the caller is not in its own list of members")
	}
	return b.Call(ctx, func(m *body.Member) {
		// A View that has arrived meanwhile may be the one that removes the caller.
		if m.View() == judged {
			if m.Learn(view); m.View() != judged {
				b.logger.Info("heard from a member that joined while this host was away", "member", newcomer.Name)
			}
		}
	})
}

// CatchUp takes the View that a member is given as it joins again, from an inviter that has proved its key.
// Anyone can write an invite that names this Body, so the inviter must be known, or have joined since.
func (b *Body) CatchUp(ctx context.Context, view *view.View, inviter ident.Key, admitted admission.Chain) error {
	known := b.View()
	if known.Height >= view.Height {
		return nil
	}
	if known.Owner(inviter) == nil && admitted.Inviter().Verify(known, inviter) != nil {
		return fmt.Errorf("this host is a member of Body %s, and knows nobody who let the inviter in; remove it from the Body, and join from a new folder", b.id.Short())
	}
	if !b.host.hasStarted() {
		b.publish(view, nil, nil)
	} else if l, err := b.Await(ctx); err != nil {
		return err
	} else if err := l.Call(ctx, func(m *body.Member) { m.Learn(view) }); err != nil {
		return err
	}
	return b.SaveView()
}
