package admission

import (
	"errors"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member that has slept through more than a page of joins asks for them oldest first. It checks each page before it
// asks for the next, so a Chain may have any length, and yet little is read from a stranger.

// Opening is the part of a Chain that goes in a Claim: its newest page, and one more link to say that there are others.
func (c Chain) Opening() Chain {
	links := c.links()
	return encode(links[:min(len(links), pageLinks+1)])
}

// Examine is Judge, with questions to the caller if its Claim has further pages. Chain.Page answers those.
func (c Claim) Examine(v *view.View, caller ident.Key, ask func(question []byte) ([]byte, error)) (Finding, error) {
	finding, err := c.Judge(v, caller)
	if !errors.Is(err, ErrUnknown) || len(c.Chain.links()) <= pageLinks {
		return finding, err
	}
	for known, checked := v, 0; ; {
		page, err := ask(wire.AppendUints(nil, v.Height, uint64(checked)))
		if err != nil {
			return 0, err
		}
		var subject ident.Key
		chain := Chain(page[copy(subject[:], page):])
		if subject == caller {
			return chain.find(known, subject)
		}
		if err := chain.Verify(known, subject); err != nil {
			return 0, err
		}
		known, checked = &view.View{Body: v.Body, Height: v.Height, Members: []view.Member{{Key: subject}}}, checked+len(chain.links())
	}
}

// Page answers a question of Examine for the Chain's owner. It gives the key of the page's newest subject, and then its links.
func (c Chain) Page(owner ident.Key, question []byte) []byte {
	in := wire.NewReader(question)
	links := since(c.links(), in.Uint())
	end := len(links) - int(min(in.Uint(), uint64(len(links))))
	start, subject := max(0, end-pageLinks), owner
	if start > 0 {
		subject = ident.Sum(links[start-1].signer)
	}
	return append(subject[:], encode(links[start:end])...)
}
