// Package blind makes and reads the views that pass through a holder which cannot read.
//
// Such a holder gets only an outline. The whole view is sealed inside that, with its own envelope, so the
// holder can pass it on to a member that has been away. The home believes the sealed view, and never the outline.
// Package replica has the sealed log, and journal/blind-holder.md the reasons.
package blind

import (
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Outline returns the outline of a whole view, with that view sealed inside for its own members and recipients.
func Outline(whole *view.View, random func() uint64) *view.View {
	key, envelope := seal.Draw(whole.Body, seal.AudienceOf(whole), random)
	outline := whole.Outline()
	outline.Sealed = key.Seal(wire.AppendBytes(nil, []byte(envelope)), seal.View(whole.Height), wire.MustJSON(whole))
	return outline
}

// ViewFor is View.For, but an outline that it makes has the whole view sealed inside.
func ViewFor(v *view.View, host ident.Key, random func() uint64) *view.View {
	if member := v.MemberByKey(host); member != nil && member.Blind && !v.Outlined {
		return Outline(v, random)
	}
	return v.For(host)
}

// Open returns the view that is sealed inside an outline.
func Open(outline *view.View, ring *seal.Ring) (*view.View, error) {
	in := wire.NewReader(outline.Sealed)
	if err := ring.Add(in.Bytes()); err != nil {
		return nil, err
	}
	text, err := ring.Open(seal.View(outline.Height), in.Rest())
	if err != nil {
		return nil, err
	}
	whole := &view.View{}
	return whole, json.Unmarshal(text, whole)
}
