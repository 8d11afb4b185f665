package report

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/shown"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Settings reports a Body's settings.
func Settings(s view.Settings) api.Settings {
	return api.Settings{
		LimitBytes: cmp.Or(s.LimitBytes, view.DefaultLimitBytes), ErrorsKeep: s.ErrorsKeep.String(),
		StrictRollCall: !s.LaxRollCall && !s.TrustReboots, TrustReboots: s.TrustReboots, MQTTAnonymous: s.MQTTAnonymous,
		Address: s.Address.String(), Holders: string(s.Holders), BackupKey: s.BackupKey,
	}
}

// History reports a Body's continuity chain, after verifying it.
func History(ctx context.Context, b *host.Body) (*api.History, error) {
	answer, err := access.Ask(ctx, b, body.Question{History: true})
	if err != nil {
		return nil, err
	}
	history := &api.History{Staleness: api.Staleness{Stale: answer.Own}, Body: b.ID().String()}
	names := memberNames{}
	for _, member := range b.View().Members {
		names[member.ID] = member.Name
	}
	for _, link := range answer.History {
		record := api.Record{Height: link.Height, Time: time.Unix(0, link.Time).UTC(), Hash: link.Hash.String(), Record: string(link.Record)}
		record.Kind, record.Summary = names.summarize(link)
		history.Records = append(history.Records, record)
	}
	return history, history.Verify()
}

// memberNames learns names along the chain, so that it can name members that are gone.
type memberNames map[view.MemberID]string

func (names memberNames) of(id view.MemberID) string {
	if name, ok := names[id]; ok {
		return name
	}
	return fmt.Sprintf("member %d", id)
}

func (names memberNames) by(issuer view.Issuer) string {
	switch {
	case issuer.Member != 0:
		return ", by " + names.of(issuer.Member)
	case !issuer.Token.IsZero():
		return ", by a token"
	}
	return ""
}

func (names memberNames) summarize(link record.Link) (kind, summary string) {
	var c record.Command
	_ = json.Unmarshal(link.Record, &c) // Verify reports a rec that does not parse.
	admitted := func(m view.Member) string {
		if _, known := names[view.MemberID(link.Height)]; !known {
			names[view.MemberID(link.Height)] = m.Name
		}
		return fmt.Sprintf("%s, offering [%s]", m.Name, strings.Join(m.Offers, ", "))
	}
	switch {
	case c.Found != nil && !c.Found.Ancestor.IsZero():
		return "found", "recovered from Body " + c.Found.Ancestor.Short() + " by " + admitted(c.Found.Founder)
	case c.Found != nil:
		return "found", "by " + admitted(c.Found.Founder)
	case c.Raise != 0:
		return "version", fmt.Sprintf("the Body is at version %d", c.Raise)
	case c.Plan != nil:
		return "plan", fmt.Sprintf("epoch %d, led by %s: %s", c.Plan.Epoch, names.of(c.Plan.Leader), c.Plan.Cause)
	case c.Reconfiguration != nil && c.Reconfiguration.ReplicaID != 0:
		return "holders", names.of(c.Reconfiguration.For.Member) + " becomes a standby"
	case c.Reconfiguration != nil && len(c.Reconfiguration.Holders.Outgoing) > 0:
		return "holders", fmt.Sprintf("changing from %d to %d holders", len(c.Reconfiguration.Holders.Outgoing), len(c.Reconfiguration.Holders.Voters))
	case c.Reconfiguration != nil && c.Reconfiguration.Confirms:
		return "holders", "the change is complete"
	case c.Reconfiguration != nil:
		return "holders", fmt.Sprintf("%d holders and %d standbys", len(c.Reconfiguration.Holders.Voters), len(c.Reconfiguration.Holders.Learners))
	case c.Remove != nil:
		return "remove", names.of(*c.Remove)
	case c.Invite != nil:
		return "invite", c.Invite.Secret.Short() + " until " + time.Unix(0, c.Invite.Expires).UTC().Format(time.RFC3339) + names.by(c.Invite.Issuer)
	case c.Join != nil:
		return "join", admitted(c.Join.Member)
	case c.Update != nil && c.Update.Offers != nil:
		return "update", fmt.Sprintf("%s offers [%s]", c.Update.Name, strings.Join(*c.Update.Offers, ", "))
	case c.Update != nil && c.Update.Declines != nil && *c.Update.Declines:
		return "update", c.Update.Name + " declines to hold"
	case c.Update != nil && c.Update.Declines != nil:
		return "update", c.Update.Name + " is willing to hold"
	case c.Update != nil && c.Update.Withholds != nil && *c.Update.Withholds:
		return "update", "the operator of " + c.Update.Name + " does not allow storage"
	case c.Update != nil && c.Update.Withholds != nil:
		return "update", "the operator of " + c.Update.Name + " allows storage"
	case c.Update != nil && c.Update.Newest != 0:
		return "update", fmt.Sprintf("%s can run version %d", c.Update.Name, c.Update.Newest)
	case c.Update != nil && c.Update.Forgone != 0:
		return "update", fmt.Sprintf("version %d need not wait for %s", c.Update.Forgone, c.Update.Name)
	case c.Update != nil && !c.Update.BlobSecret.IsZero():
		return "update", "large values are sealed for " + c.Update.Name
	case c.Update != nil && !c.Update.Countersign.IsZero():
		return "update", "no former member can seal for " + c.Update.Name
	case c.Update != nil && c.Update.SealKey != nil:
		return "update", c.Update.Name + " can open what is sealed"
	case c.Update != nil && c.Update.Router != "":
		return "update", c.Update.Name + " is behind the router " + c.Update.Router
	case c.Update != nil && c.Update.MQTTKey != nil:
		return "update", c.Update.Name + " serves MQTT"
	case c.Update != nil && c.Update.Restarting != nil && *c.Update.Restarting != 0:
		return "update", c.Update.Name + " is about to restart for an upgrade"
	case c.Update != nil && c.Update.Restarting != nil:
		return "update", c.Update.Name + " is no longer about to restart"
	case c.Update != nil && c.Update.Keep:
		return "keep", c.Update.Name
	case c.Update != nil:
		return "update", c.Update.Name + " has new addresses"
	case c.Retire != nil:
		return "retire", c.Retire.Name
	case c.Grant != nil:
		may := strings.Replace(c.Grant.Role, "owner", "own", 1)
		if scope := c.Grant.Scope; scope != nil {
			may += " only " + strings.Join(slices.Concat(scope.Inputs, scope.Outputs), ", ")
		}
		return "token", c.Grant.Name + " may " + may + names.by(c.Grant.Issuer)
	case c.End != nil:
		return "revoke", cmp.Or(c.End.Name, "invite "+c.End.Secret.Short())
	case c.Release != nil:
		return "release", "sources and effects may work"
	case c.Revoke != nil:
		return "revoke", *c.Revoke
	case c.BackupSchedule != nil:
		return "backups", describeBackupSchedule(c.BackupSchedule)
	case c.BackupAttempt != nil:
		return "backup", cmp.Or(c.BackupAttempt.File, "failed: "+c.BackupAttempt.Failure)
	case c.Label != nil:
		return "label", string(wire.MustJSON(c.Label))
	case c.Settings != nil:
		s := Settings(*c.Settings)
		return "settings", fmt.Sprintf("limit %d MiB, strict-roll-call %v, trust-reboots %v, errors-keep %s, mqtt-anonymous %v, address %s, holders %s, backup-key %s",
			s.LimitBytes>>20, s.StrictRollCall, s.TrustReboots, s.ErrorsKeep, s.MQTTAnonymous, cmp.Or(s.Address, "none"), cmp.Or(s.Holders, "not chosen"), cmp.Or(s.BackupKey, "none"))
	case c.Deploy != nil:
		return "deploy", "program " + c.Deploy.Hash.Short()
	case c.Lost != nil:
		return "loss", fmt.Sprintf("a source's last reading was number %d", c.Lost.Last)
	case c.Dismiss != nil:
		return "dismiss", "failed values and losses of " + cmp.Or(c.Dismiss.Component, "every component")
	case c.Settle != nil:
		return "settle", fmt.Sprintf("%s %d to %d: %s", c.Settle.Component, c.Settle.First, c.Settle.Last, c.Settle.Verdict)
	}
	return "unknown", "a rec of a later version"
}

// Losses reports a Body's lost readings and the actions that are in doubt.
func Losses(ctx context.Context, b *host.Body) (*api.Losses, error) {
	answer, err := access.Ask(ctx, b, body.Question{Losses: true})
	if err != nil {
		return nil, err
	}
	report := &api.Losses{Staleness: api.Staleness{Stale: answer.Own}, Losses: []api.Loss{}, Doubts: []api.Doubt{}}
	for _, l := range answer.Losses {
		if l.Dismissed {
			continue
		}
		if l.Webhooks > 0 {
			l.Unseen = fmt.Sprintf("%s got 503 or 504, and any that was not sent again may be lost; %s", english.Plural(int(l.Webhooks), "webhook", ""), l.Unseen)
		}
		if l.Unshown > 0 {
			l.Unseen = fmt.Sprintf("its keep dropped %s that no screen had confirmed", english.Plural(int(l.Unshown), "value", ""))
		}
		if l.Unseen != "" {
			report.Unseen = append(report.Unseen, api.Unseen{Component: l.Component, Cause: l.Unseen, Time: time.Unix(0, l.Time).UTC(), Certain: l.Unshown > 0})
			continue
		}
		list := &report.Losses
		if l.Exact && !l.Certain() {
			list = &report.Cleared
		}
		*list = append(*list, api.Loss{
			Component: l.Component, Host: l.Host, Tenure: l.Tenure, Epoch: l.Epoch, Time: time.Unix(0, l.Time).UTC(), First: l.First, Last: l.Last, Exact: l.Exact,
		})
	}
	for _, t := range answer.SummedLosses {
		sum := api.LossSum{Component: t.Component, Since: time.Unix(0, t.Since).UTC()}
		if t.Kind == record.Lost {
			sum.Readings = t.Count
		} else {
			sum.Possible = t.Count
		}
		report.Summed = append(report.Summed, sum)
	}
	for _, t := range answer.Troubles {
		if t.Kind == record.Dropped {
			report.DroppedFailures = t.Count
		}
	}
	for _, d := range answer.Doubts {
		report.Doubts = append(report.Doubts, api.Doubt{
			Component: d.Component, Seq: d.Seq, Host: d.Host, Epoch: d.Epoch, Cause: d.Cause, NotDone: d.NotDone, Value: doubtful(b.Program(), d),
		})
	}
	return report, nil
}

// doubtful returns the JSON of a value in doubt, or nil if this host cannot tell its type.
func doubtful(program *body.Program, doubt record.Doubt) json.RawMessage {
	if program == nil {
		return nil
	}
	c, found := program.Index(doubt.Component)
	if !found {
		return nil
	}
	instance := program.Instances[c]
	if !instance.Built() { // this host cannot build the effect, and shows the value as it is saved
		saved, err := value.ParseType(program.Components[c].Outbox)
		if err != nil {
			return nil
		}
		instance = component.Instance{Outbox: saved}
	}
	if instance.Outbox == nil {
		return nil
	}
	typ, data := shown.Action(&instance, doubt.Value)
	text, _ := typ.ToJSON(nil, data)
	return text
}

// Traffic counts what has passed through each of a Body's components.
func Traffic(ctx context.Context, b *host.Body) (*api.Traffic, error) {
	answer, err := access.Ask(ctx, b, body.Question{Traffic: true})
	if err != nil {
		return nil, err
	}
	return trafficIn(answer), nil
}

func trafficIn(answer body.Answer) *api.Traffic {
	report := &api.Traffic{Staleness: api.Staleness{Stale: answer.Own}, StoredBytes: answer.StoredBytes, Components: map[string]api.Flow{}}
	for name, traffic := range answer.Traffic {
		report.Components[name] = api.Flow(traffic)
	}
	return report
}
