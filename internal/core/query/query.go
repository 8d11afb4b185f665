// Package query reports on a Body's saved state, and changes nothing.
//
// The caller checks the ledger's Err after a question, since a failed read can look like an empty answer.
package query

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/planner"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/trace"
)

// Question selects the parts of an Answer.
type Question struct {
	// Current takes no answer but the leader's.
	Current bool          `json:"-"`
	History bool          `json:"history,omitempty"`
	Losses  bool          `json:"losses,omitempty"`
	Traffic bool          `json:"traffic,omitempty"`
	Pending bool          `json:"pending,omitempty"`
	Look    *ledger.Look  `json:"look,omitempty"`
	Traces  *trace.Search `json:"traces,omitempty"`
	// Preview asks what deploying this program would change.
	Preview *shape.Program `json:"preview,omitempty"`
	// Versions lists the programs that are kept, and Program asks for one of them.
	Versions bool       `json:"versions,omitempty"`
	Program  ident.Hash `json:"program,omitzero"`
	// Lineage asks what has become of a kept program's components.
	Lineage ident.Hash `json:"lineage,omitzero"`
	// Bookmarks asks for those of some sources.
	Bookmarks []string `json:"bookmarks,omitempty" since:"6"`
	// Stream asks for the identity of a stream.
	Stream *graph.StreamName `json:"stream,omitempty"`
	// Reliance asks what depends on single members, which only the leader knows.
	Reliance bool `json:"reliance,omitempty"`
	// BrokerUser asks for one user of the MQTT broker, BrokerUsers for all, and BrokerClients for its sessions.
	BrokerUser    *string `json:"broker_user,omitempty"`
	BrokerUsers   bool    `json:"broker_users,omitempty"`
	BrokerClients bool    `json:"broker_clients,omitempty"`
	// BrokerCertificate asks for that of its listeners, with the private key.
	BrokerCertificate bool `json:"broker_certificate,omitempty"`
}

// Reliance says what depends on single members.
type Reliance struct {
	Soles []planner.Sole `json:"soles,omitempty"`
	// MQTT names the members that serve it.
	MQTT []string `json:"mqtt,omitempty"`
}

// Answer is a report on saved state.
type Answer struct {
	// Index is where the log stood. Own is set if no leader answered, so the rest may be out of date.
	Index uint64 `json:"-"`
	Own   bool   `json:"-"`
	// History holds the first record and the most recent ones; those between are folded away.
	History []record.Link             `json:"history,omitempty"`
	Losses  []record.Loss             `json:"losses,omitempty"`
	Doubts  []record.Doubt            `json:"doubts,omitempty"`
	Pending map[string]ledger.Pending `json:"pending,omitempty"`
	// Glances and Lineage hold for the program LookedAt.
	Lineage  *shape.Lineage           `json:"lineage,omitempty"`
	Glances  map[string]ledger.Glance `json:"glances,omitempty"`
	LookedAt ident.Hash               `json:"looked_at,omitzero"`
	Traces   *trace.Found             `json:"traces,omitempty"`
	// These come with Losses. Troubles sums up all but the first few Stalls.
	SummedLosses record.Troubles  `json:"summed_losses,omitempty"`
	Stalls       []record.Trouble `json:"stalls,omitempty"`
	Troubles     record.Troubles  `json:"troubles,omitempty"`
	// Traffic is by component name. StoredBytes is state and backlog together.
	Traffic     map[string]ledger.Traffic `json:"traffic,omitempty"`
	StoredBytes int64                     `json:"stored_bytes,omitempty"`
	Changes     []record.Change           `json:"changes,omitempty"`
	Versions    []ledger.Version          `json:"versions,omitempty"`
	Reliance    *Reliance                 `json:"reliance,omitempty"`
	// Frontier comes with the Changes of a leader.
	Frontier *record.Frontier `json:"frontier,omitempty" since:"7"`
	// Program is a shape.Program in JSON, or is empty if it is not kept.
	Program []byte `json:"program,omitempty"`
	// Bookmarks is by component name.
	Bookmarks map[string]string `json:"bookmarks,omitempty" since:"6"`
	// Stream is 0 if there is none of that name.
	Stream uint64 `json:"stream,omitempty"`
	// Reader and Reused are those of that stream's judge.Flow, if clients may read it.
	Reader uint64 `json:"reader,omitempty"`
	Reused uint64 `json:"reused,omitempty"`
	// BrokerAnonymous comes with BrokerUsers, and is the setting as of the same moment.
	BrokerUsers       []record.BrokerUser `json:"broker_users,omitempty"`
	BrokerAnonymous   bool                `json:"broker_anonymous,omitempty"`
	BrokerClients     []broker.Client     `json:"broker_clients,omitempty"`
	BrokerCertificate []byte              `json:"broker_certificate,omitempty"`
	// BrokerNow comes with the answer to BrokerUser, and is the steady clock of the leader's host.
	BrokerNow time.Duration `json:"broker_now,omitempty" since:"5"`
}

const (
	// doubtBytes bounds the values in one report.
	doubtBytes = 4 << 20
	// historyBytes keeps a history of large plans within one message.
	historyBytes = 8 << 20
)

// Run answers from a ledger, or logs the panic that stops it. The caller must then check the ledger's Err.
func (q Question) Run(saved *ledger.Ledger, log shield.Log) (answer *Answer, err error) {
	err = shield.Logged(log, func() (err error) { answer, err = q.run(saved); return err })
	return answer, err
}

func (q Question) run(saved *ledger.Ledger) (answer *Answer, err error) {
	answer = &Answer{}
	if q.History {
		answer.History = record.Newest(saved.History(), historyBytes)
	}
	if q.Losses {
		answer.Losses, answer.Doubts = slices.Clone(saved.Losses), saved.DoubtsWithValues(doubtBytes)
		answer.SummedLosses, answer.Stalls, answer.Troubles = slices.Clone(saved.SummedLosses), slices.Clone(saved.Stalls), saved.Troubles()
	}
	if q.Pending {
		answer.Pending = saved.Pending()
	}
	if q.Look != nil {
		answer.Glances, answer.LookedAt = saved.Glances(*q.Look), saved.Graph.Hash
	}
	if q.Traces != nil {
		answer.Traces = saved.Traces(*q.Traces)
	}
	if q.Traffic {
		answer.Traffic, answer.StoredBytes = saved.Traffic(), saved.StoredBytes()
	}
	if q.Versions {
		answer.Versions = saved.Versions()
	}
	if !q.Program.IsZero() {
		answer.Program = saved.SourceOf(q.Program)
	}
	if !q.Lineage.IsZero() {
		answer.Lineage, answer.LookedAt = saved.LineageOf(q.Lineage), saved.Graph.Hash
	}
	answer.Bookmarks = bookmarksOf(saved, q.Bookmarks)
	if q.Stream != nil {
		if stream := q.Stream.In(saved.Graph); stream != graph.None {
			flow := &saved.Flows[stream]
			answer.Stream = flow.ID
			if stream == graph.ErrorStream || saved.Graph.Components[saved.Graph.Owner(stream)].Edge == shape.Output {
				answer.Reader, answer.Reused = flow.Reader, flow.Reused
			}
		}
	}
	if err := q.askBroker(saved, answer); err != nil {
		return answer, err
	}
	if q.Preview != nil {
		answer.Changes, err = preview.Changes(saved, q.Preview)
	}
	return answer, err
}

func bookmarksOf(saved *ledger.Ledger, names []string) map[string]string {
	marks := map[string]string{}
	for _, name := range names {
		if c, known := saved.Graph.Index(name); known {
			marks[name] = saved.Accounts[c].Bookmark
		}
	}
	return marks
}

func (q Question) askBroker(saved *ledger.Ledger, answer *Answer) (err error) {
	answer.BrokerAnonymous = (q.BrokerUsers || q.BrokerUser != nil) && saved.View.Settings.MQTTAnonymous
	if q.BrokerUsers {
		answer.BrokerUsers = saved.BrokerUsers()
	} else if q.BrokerUser != nil {
		if user := saved.BrokerUser(*q.BrokerUser); user != nil {
			answer.BrokerUsers = []record.BrokerUser{*user}
		}
	}
	if q.BrokerCertificate {
		answer.BrokerCertificate = saved.BrokerCertificate()
	}
	if q.BrokerClients {
		answer.BrokerClients, err = broker.Clients(saved)
	}
	return err
}
