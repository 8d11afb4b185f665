package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
)

func remove(r *Request) (any, error) {
	var removal api.Removal
	if err := r.Decode(&removal); err != nil {
		return nil, err
	}
	v := r.Body.View()
	member := v.MemberByName(removal.Name)
	if member == nil {
		return nil, api.Errorf(body.Rejected, "no member is named %q", removal.Name)
	}
	ending := view.Ending{Unnamed: true, Keep: removal.KeepTokens, Heir: r.Grant.Issuer(), Spare: r.Grant.Key}
	retire := record.Retire{Name: removal.Name, KeepThree: !removal.Shrink, Strand: removal.Strand, Ending: &ending}
	if err := checkMembers(v, removal.Keep); err != nil {
		return nil, err
	}
	retire.Exposes = !removal.KeepTokens && !removal.KeepAll
	if !removal.KeepTokens && !removal.KeepAll && r.Grant.Issuer().Member != member.ID {
		retire.Question = &record.Question{Keep: removal.Keep}
		if asker := v.Sponsor(r.Grant.Issuer()); asker != nil && asker.ID != member.ID {
			retire.Question.Keep = append(retire.Question.Keep, asker.Name)
		}
		retire.Question.Decider = decider(v, member.ID, retire.Question.Keep)
	}
	answer, err := brokerUsers(r)
	if err != nil {
		return nil, err
	}
	if err := submitRetire(r, retire); err != nil {
		return nil, err
	}
	last, err := awaitRemoval(r, member, removal.Shrink)
	if err != nil {
		return nil, err
	}
	if heir := lostHeir(v, last); heir != "" {
		reason := fmt.Sprintf("%s was removed, but the new holder %s is away, and may lack the state; bring it back, or add a member", member.Name, heir)
		return nil, &api.Error{Code: body.Unavailable, Unsure: true, Reason: reason}
	}
	result := ended(v, answer.BrokerUsers, view.Issuer{Member: member.ID}, ending)
	result.Unconfirmed = report.Unconfirmed(r.Body.View())
	return result, nil
}

// decider returns a confirmed member that a removal is sure to leave so, or 0.
func decider(v *view.View, removed view.MemberID, kept []string) view.MemberID {
	for _, m := range v.Members {
		if v.MayKeep(m.ID) && (m.ID < removed || m.ID > removed && slices.Contains(kept, m.Name)) {
			return m.ID
		}
	}
	return 0
}

// linkPatience is how long a removal waits for the other members to dial each other. It outlasts the longest pause between dials.
const linkPatience = 5 * time.Second

// submitRetire repeats the command while the leader is busy, which says that the others have yet to meet without the member.
func submitRetire(r *Request, retire record.Retire) error {
	ctx, cancel := context.WithTimeout(r.Context(), linkPatience)
	defer cancel()
	for {
		_, err := access.Submit(r.Context(), r.Body, record.Command{Retire: &retire})
		refusal, _ := errors.AsType[*body.Error](err)
		if refusal == nil || refusal.Code != body.Busy {
			return err
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return &api.Error{Code: body.Rejected, Reason: refusal.Reason, Unsure: refusal.Unsure}
		}
	}
}

// lostHeir names a member that has become a holder since an earlier view and is away, so that a removal must not pass for a handover.
// One that the plan has is only out of this host's reach.
func lostHeir(before *view.View, s body.Status) string {
	held := view.Names(before.Roster().Holders)
	for _, holder := range s.View.Roster().Holders {
		planned := slices.ContainsFunc(s.View.Plan.Hosts, func(h view.Host) bool { return h.Member == holder.Member })
		if !planned && !slices.Contains(s.Up, holder.Member) && !slices.Contains(held, holder.Name) {
			return holder.Name
		}
	}
	return ""
}

func checkMembers(v *view.View, names []string) error {
	for _, name := range names {
		if v.MemberByName(name) == nil {
			return api.Errorf(body.Rejected, "no member is named %q", name)
		}
	}
	return nil
}

// keep confirms members. One that is itself unconfirmed may do so only if no other is left to.
func keep(r *Request) (any, error) {
	var keeping api.Keeping
	if err := r.Decode(&keeping); err != nil {
		return nil, err
	}
	v := r.Body.View()
	if len(keeping.Names) == 0 {
		return nil, api.Errorf(body.Rejected, "names is missing")
	} else if err := checkMembers(v, keeping.Names); err != nil {
		return nil, err
	}
	if own := v.Sponsor(r.Grant.Issuer()); own != nil && own.Unconfirmed {
		if keeper := v.Keeper(); keeper != nil {
			return nil, api.Errorf(api.Forbidden, "an unconfirmed member cannot confirm any; run this on another, such as %s", keeper.Name)
		}
		// Once one member is kept, the unconfirmed can keep no more, so the first must be the caller's.
		at := slices.Index(keeping.Names, own.Name)
		if at < 0 {
			return nil, api.Errorf(body.Rejected, "your rights come from %s, which is unconfirmed too; keep it first, or run this on a member that you keep", own.Name)
		}
		keeping.Names[0], keeping.Names[at] = own.Name, keeping.Names[0]
	}
	for _, name := range keeping.Names {
		err := access.Save(r.Context(), r.Body, record.Command{Update: &record.Update{Name: name, Keep: true}}, func(v *view.View) bool {
			member := v.MemberByName(name)
			return member == nil || !member.Unconfirmed
		})
		if err != nil {
			return nil, err
		}
	}
	return done, nil
}

// awaitRemoval returns the last status that this host had as a member. It also asks for that, because a host that is removed may get no further View.
func awaitRemoval(r *Request, member *view.Member, shrink bool) (body.Status, error) {
	last := body.Status{View: &view.View{}}
	name := member.Name
	gone := func() bool {
		// The last View of a removed host lists no members at all.
		view := r.Body.View()
		return view.Member(member.ID) == nil && (len(view.Members) > 0 || slices.Contains(view.Former, member.Key))
	}
	for wantedAt, wholeAt := time.Now(), time.Now(); r.Context().Err() == nil; {
		ctx, cancel := context.WithTimeout(r.Context(), 200*time.Millisecond)
		left := access.Until(ctx, r.Body, gone) == nil
		cancel()
		status, err := access.MemberStatus(r.Context(), r.Body)
		if err == nil && !status.Removed {
			last = status
		}
		if left {
			return last, nil
		} else if err != nil {
			continue
		}
		if status.Removed && status.Self.Member == member.ID {
			return last, nil
		} else if status.Removed {
			break
		}
		if !keptForMissing(status, member.ID) {
			wholeAt = time.Now()
		} else if time.Since(wholeAt) > timing.SwapAfter/2 {
			return last, &api.Error{Code: body.Unavailable, Unsure: true, Reason: name + " is retiring, but stays while it runs and a large value is missing; see `bodyline status`"}
		}
		switch small, away := wantingHeirs(status, name); {
		case shrink || len(small)+len(away) == 0:
			wantedAt = time.Now()
		case len(away) == 0:
			return last, api.Errorf(body.Rejected, "%s is retiring, but no member has room to take its place; %s, "+acceptShrink, name, report.MakeRoom(small))
		case time.Since(wantedAt) > timing.SwapAfter:
			remedy := "bring back " + english.WordSeries(away, "or")
			if len(small) > 0 {
				remedy += ", " + report.MakeRoom(small)
			}
			return last, &api.Error{Code: body.Unavailable, Unsure: true, Reason: name + " is retiring, but no running member can take its place; " + remedy + ", " + acceptShrink}
		}
	}
	return last, &api.Error{Code: body.Unavailable, Unsure: true, Reason: name + " is retiring, and leaves once its place is handed over"}
}

// keptForMissing reports whether a member is a running holder, whose copy of a missing large value may yet be read.
func keptForMissing(s body.Status, id view.MemberID) bool {
	member := s.View.Member(id)
	return member != nil && s.View.Holders.Votes(member.ReplicaID) && slices.Contains(s.Up, id) && report.MissesValue(s)
}

const acceptShrink = "or remove it again and accept the shrink"

// wantingHeirs names the members that lack the room, and those that are away, if a holder cannot leave without one of them.
func wantingHeirs(s body.Status, name string) (small, away []string) {
	leaver, holders := s.View.MemberByName(name), s.View.Holders
	if leaver == nil || !holders.Votes(leaver.ReplicaID) {
		return nil, nil
	}
	for _, m := range s.View.Members {
		switch {
		case !m.MayHold():
		case s.Disks[m.ID] == msg.DiskTooSmall:
			small = append(small, m.Name)
		case !slices.Contains(s.Up, m.ID) && !holders.Votes(m.ReplicaID):
			away = append(away, m.Name)
		}
	}
	switch spare := s.View.Eligible() - min(len(holders.Voters), 3); {
	case len(small) > spare:
		return small, nil
	case len(small)+len(away) > spare:
		return small, away
	}
	return nil, nil
}
