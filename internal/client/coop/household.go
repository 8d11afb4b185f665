package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A rollout replaces only the text that this operator last gave a Body. Any other is the household's. See journal/household-programs.md.

// AgreementLabel has the digest of a program's text, which its household lets the next rollout replace.
const AgreementLabel = "coop_may_replace"

// skip is the error of a change that was rightly not made.
type skip struct{ error }

var errHouseholds = skip{errors.New("its household has deployed this program, and can let it be replaced with `bodyline coop agree`")}

// Agree lets the next rollout replace the running program, and returns that. A later deploy of other text voids it.
func Agree(ctx context.Context, c *client.Client) (*api.Program, error) {
	running, err := c.Program(ctx, api.Running)
	if err != nil {
		return nil, err
	}
	_, err = c.Label(ctx, map[string]string{AgreementLabel: api.TextDigest(running.Source, running.Files)})
	return running, err
}

// mayReplace reports whether a Body's program with this text is the operator's to replace.
func (known *inventory) mayReplace(b Body, text string) bool {
	return slices.Contains(known.Own[b.Body], text) || b.Labels[AgreementLabel] == text
}

// replace deploys to one Body, unless its program is the household's by then.
func (o *Operator) replace(ctx context.Context, known *inventory, b Body, request api.DeployRequest) error {
	c := o.connect(b, ident.Key{})
	defer c.Close()
	request.Replaces = api.NoProgram
	kept, err := c.Versions(ctx)
	if err != nil {
		return err
	}
	if len(kept.Versions) > 0 {
		running, err := c.Program(ctx, kept.Versions[0].Version)
		if err != nil {
			return err
		}
		// The survey may be minutes old, and an agreement can be taken back.
		if b.Labels, err = c.Label(ctx, nil); err != nil {
			return err
		}
		if !known.mayReplace(b, api.TextDigest(running.Source, running.Files)) {
			return errHouseholds
		}
		request.Replaces = running.Version.Version
	}
	_, err = c.Deploy(ctx, request)
	if reason, _ := refusal(err); strings.Contains(reason, `unknown field "replaces"`) { // The host is of an older release.
		request.Replaces = ""
		_, err = c.Deploy(ctx, request)
	}
	if err != nil {
		return err
	}
	return spendAgreement(ctx, c, b)
}

// spendAgreement lets the household go back to its own program for good.
func spendAgreement(ctx context.Context, c *client.Client, b Body) error {
	if b.Labels[AgreementLabel] == "" {
		return nil
	}
	if _, err := c.Label(ctx, map[string]string{AgreementLabel: ""}); err != nil {
		return fmt.Errorf("it has the program, but the label %s remains: %w", AgreementLabel, err)
	}
	return nil
}

// noteSent makes a text the operator's before it is sent, since the answer may be lost.
func (known *inventory) noteSent(body, text string) {
	known.Own[body] = append(slices.DeleteFunc(known.Own[body], func(own string) bool { return own == text }), text)
}

// inherit gives a recovered Body the texts that were the operator's in its ancestor.
func (known *inventory) inherit(b Body) {
	if len(known.Own[b.Body]) == 0 && len(known.Own[b.Ancestor]) > 0 {
		known.Own[b.Body] = slices.Clone(known.Own[b.Ancestor])
	}
}

// noteRunning gives up the texts that were sent before one that a Body runs. If one comes back, its household has rolled back.
func (known *inventory) noteRunning(body, text string) {
	if i := slices.Index(known.Own[body], text); i > 0 {
		known.Own[body] = known.Own[body][i:]
	}
}
