package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

func (s *Server) routeCoop() {
	var texts textDigests
	s.Mux.HandleFunc("GET /v1/bodies", func(w http.ResponseWriter, r *http.Request) {
		census, err := s.census(r, &texts)
		respond(w, census, err)
	})
	s.Handle("POST /v1/operators", api.Owner, changing(admitOperator))
	s.Handle("GET /v1/labels", api.Watch, func(r *Request) (any, error) { return labelsOf(r.Body.View()), nil })
	s.Handle("POST /v1/labels", api.Owner, changing(setLabels))
}

func labelsOf(view *view.View) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, view.Labels)
	return labels
}

func setLabels(r *Request) (any, error) {
	var changes map[string]string
	if err := r.Decode(&changes); err != nil {
		return nil, err
	}
	if len(changes) == 0 {
		return nil, api.Errorf(body.Rejected, "give at least one label")
	}
	err := access.Save(r.Context(), r.Body, record.Command{Label: changes}, func(v *view.View) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(changes)), func(key string) bool { return v.Labels[key] != changes[key] })
	})
	return labelsOf(r.Body.View()), err
}

// admitOperator makes a token of a key. A bearer's secret would not do, since each host that saw it
// could use it in every other Body.
func admitOperator(r *Request) (any, error) {
	var admission api.Admission
	if err := r.Decode(&admission); err != nil {
		return nil, err
	}
	role := cmp.Or(admission.Role, api.Owner)
	if !slices.Contains(access.Ranks, role) || admission.Key.IsZero() {
		return nil, api.Errorf(body.Rejected, "give a key, and a role of watch, use or owner")
	}
	if has, scope := (access.Credential{Key: admission.Key, Here: r.Grant.Here}).RoleIn(r.Body.View()); has == role && scope == nil {
		return done, nil
	}
	rec := view.Token{Name: admission.Name, Secret: admission.Key, IsKey: true, Role: string(role), Issuer: r.Grant.Issuer()}
	return done, access.Save(r.Context(), r.Body, record.Command{Grant: &rec}, func(v *view.View) bool { return v.HasToken(rec) })
}

func (s *Server) census(r *http.Request, texts *textDigests) (*api.Census, error) {
	c := access.Credential{Here: s.host.Key()}
	c.Key, _ = transport.KeyOf(r.TLS)
	var visible []*Request
	ctx, cancel := context.WithTimeout(r.Context(), report.SurveyPatience)
	defer cancel()
	for _, b := range s.gate.Candidates(r.Context(), "") {
		if role, scope := c.RoleIn(b.View()); role != "" {
			visible = append(visible, &Request{Request: r.WithContext(ctx), Body: b, Grant: access.Grant{Body: b, Role: role, Scope: scope, Credential: c}})
		}
	}
	if len(visible) == 0 {
		return nil, access.ErrDenied
	}
	census := &api.Census{Version: cmp.Or(s.host.Release(), api.BuildVersion()), Partial: isRelayed(r), Bodies: make([]api.Summary, len(visible))}
	var asking errgroup.Group
	for i, request := range visible {
		asking.Go(func() error {
			census.Bodies[i] = summarise(request, texts)
			return nil
		})
	}
	return census, asking.Wait()
}

func summarise(r *Request, texts *textDigests) api.Summary {
	status, err := access.MemberStatus(r.Context(), r.Body)
	if err != nil {
		status = body.Status{View: r.Body.View(), Reason: "the Body does not answer on this host"}
	}
	view, program := status.View, r.Body.Program()
	described := report.Describe(status, r.Body, program)
	summary := api.Summary{
		Body: described.Body, Ancestor: described.Ancestor, Labels: view.Labels, Height: view.Height, Program: described.Program,
		Majority: described.Majority, Settled: described.Settled, Survives: described.Survives, Troubles: described.Troubles, Admission: r.Body.Admission(),
	}
	if view.Backups.Schedule.Every > 0 {
		summary.BackupAge = new(view.Backups.Age(time.Now()).Seconds())
	}
	if texts != nil && described.Majority && !view.Program.IsZero() {
		summary.Text = texts.of(r, view.Program)
		summary.OlderLanguage = program != nil && program.Hash == view.Program && program.Language < view.Version
	}
	describe := func(contact api.Contact) api.MemberSummary {
		member := view.MemberByKey(contact.Key)
		up := slices.ContainsFunc(described.Members, func(m api.MemberStatus) bool { return m.Name == member.Name && m.Up })
		return api.MemberSummary{Contact: contact, Offers: member.Offers, Up: up, Holds: member.ReplicaID != 0, Sleeps: member.Dozes}
	}
	if key, _ := view.RemoteHolder(); !key.IsZero() {
		summary.Remote = new(describe(api.Contact{Name: view.MemberByKey(key).Name, Key: key}))
	}
	for i, contact := range api.Contacts(view) {
		summary.Members = append(summary.Members, describe(contact))
		if allowed := r.Body.Allowance(); contact.Key == r.Grant.Here && allowed != nil {
			summary.Members[i].Consent = &api.Consent{Open: allowed.Open, Capabilities: allowed.Capabilities, Rank: new(r.Body.Rank())}
		}
	}
	return summary
}

// textDigests remembers the digest of each Body's running program, since the text is with the leader.
type textDigests struct{ byBody sync.Map }

type textDigest struct {
	program ident.Hash
	digest  string
}

func (t *textDigests) of(r *Request, program ident.Hash) string {
	if known, ok := t.byBody.Load(r.Body.ID()); ok && known.(textDigest).program == program {
		return known.(textDigest).digest
	}
	kept, err := keptProgram(r, program.String())
	if err != nil {
		return ""
	}
	digest := api.TextDigest(kept.Source, kept.Files)
	t.byBody.Store(r.Body.ID(), textDigest{program, digest})
	return digest
}
