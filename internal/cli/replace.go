package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

var errRunsOldBody = errors.New("stop this host before it replaces a Body")

// joinInstead has a survivor leave its Body for the one that was recovered from it.
// The operator picks the Body to leave, since any Body can name any ancestor.
func (a *app) joinInstead(cmd *cobra.Command, e *enrolling) error {
	dir := a.folderGiven()
	identity, err := hostdir.Require(dir)
	if err != nil {
		return err
	}
	running := func(*client.Client) (*api.Membership, error) { return nil, errRunsOldBody }
	if a.repeatsRecovery(identity) { // opening the host finishes it
		return a.enrol(e, "Joined", running, func(h *host.Host) (*api.Membership, error) { return hostapi.Membership(identity.Heir, h.Key()), nil })
	}
	old, err := a.settleAsBefore(cmd, e, identity)
	if err != nil {
		return err
	}
	if host.Running(dir) {
		return errRunsOldBody
	}
	if _, err := a.checkGone(cmd.Context(), dir, identity, old); err != nil {
		return err
	}
	return a.enrol(e, "Joined", running, func(h *host.Host) (*api.Membership, error) {
		ctx, cancel := a.bounded(cmd.Context())
		defer cancel()
		return replace(ctx, h, old.Body, e.Enrolment)
	})
}

func replace(ctx context.Context, h *host.Host, old ident.Body, enrolment api.Enrolment) (*api.Membership, error) {
	left := h.Body(old)
	_, welcome, err := hostapi.Apply(ctx, h, enrolment, old, left.Allowance().Guest, func(v *view.View) error {
		if !v.DescendsFrom(old) {
			return fmt.Errorf("this host is unchanged, since Body %s was not recovered from Body %s; give the same code without --replace, or with another --body", v.Body.Short(), old.Short())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := keepOldData(h, left); err != nil {
		return nil, fmt.Errorf("this host is unchanged, since it cannot keep its old data as a backup: %w; join from a new folder", err)
	}
	heir, err := h.Follow(left, &welcome.View, welcome.Admission, hostapi.Terms(enrolment))
	if err != nil {
		return nil, err
	}
	return hostapi.Joined(h, heir, &welcome.View), nil
}

// keepOldData saves the host's copy of a Body, which may hold values that the recovery had not.
func keepOldData(h *host.Host, old *host.Body) error {
	if !old.HasCopy() {
		return nil
	}
	defer showProgress(func() string { return "copying this host's data" })()
	id := old.View().Body
	image, err := h.Salvage(id)
	if errors.Is(err, replica.ErrNoCopy) {
		return nil
	} else if err != nil {
		return err
	}
	defer image.Close()
	image.Lenient = true
	path, err := keepBackup(h, image, id)
	if err == nil && path == "" {
		return errors.New("the disk has too little room")
	} else if err == nil {
		fmt.Fprintf(stderr, "This host's data of the old Body is kept as %s.\n", path)
	}
	return err
}
