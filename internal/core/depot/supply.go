package depot

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/seal"
)

// repairs at most of the blobs in use are on their way at once, so that reserved ones get their turns between them.
const repairs = 8

// Supply is a leader's side of a Shelf, for as long as one leader stream lasts.
type Supply struct {
	home *Home
	speaker
	// replicaID is set once the listing is whole, and saved once it has been compared with that state, whose newest secret was then this one.
	replicaID uint64
	saved     *ledger.Ledger
	secret    ident.Hash
	// files has what the holder has or is to fetch, by name, and known those whose blob is known, by that.
	files, known map[blob.ID]*file
	// lacking has the blobs in use that may not be there, the oldest first.
	lacking  []ledger.Use
	shipping []*file
	// unused has the files to drop, in the order in which they were found so. That was last done at the checkpoint reviewed.
	// Those of state pass on to outdated, and wait there for a later whole position.
	unused, outdated []*file
	reviewed         uint64
	orders           uint64
	positions
}

type file struct {
	name, id blob.ID
	whole    bool
	// state is set if it may be a program or a key of state, and sought while the goal waits for it.
	state, sought bool
	// unusedAt is a log index at which the saved state had no use for it, or 0.
	unusedAt uint64
	shipment *shipment
}

// shipment is a blob that is being read, then sealed, and then offered under an order.
type shipment struct {
	reading *blob.Fetch
	order   uint64
	release func()
}

// Supply returns the leader's side of a blind holder's leader stream, and ends that of any other.
func (h *Home) Supply(stream *leaderstream.Stream) *Supply {
	if h.supply == nil || h.supply.stream != stream {
		h.EndSupply()
		h.supply = &Supply{home: h, speaker: speaker{stream: stream, item: msg.DownShelf}}
	}
	return h.supply
}

// EndSupply ends all shipments. What has arrived of them stays for the next Supply.
func (h *Home) EndSupply() {
	if h.supply != nil {
		h.supply.forget()
		h.supply = nil
	}
}

func (s *Supply) forget() {
	s.endGoal()
	for _, f := range s.shipping {
		f.endShipment()
	}
	*s = Supply{home: s.home, speaker: speaker{stream: s.stream, item: s.item}, files: map[blob.ID]*file{}, known: map[blob.ID]*file{}}
}

func (f *file) endShipment() {
	if f.shipment == nil {
		return
	}
	if f.shipment.reading != nil {
		f.shipment.reading.Cancel()
	}
	if f.shipment.release != nil {
		f.shipment.release()
	}
	f.shipment = nil
}

// Take follows a msg.UpShelf, and reports whether that made sense.
func (s *Supply) Take(listing uint64, payload []byte) bool {
	if listing != s.listing || s.files == nil {
		s.forget()
		s.listing = listing
	}
	return eachWord(payload, func(w word) {
		switch f := s.files[w.name]; {
		case w.kind == wordListed && s.replicaID == 0:
			s.files[w.name] = &file{name: w.name, whole: w.number == 1, state: w.number == 1}
		case w.kind == wordReplica:
			s.replicaID = w.number
		case f == nil:
		case w.kind == wordSynced && f.shipment != nil && f.shipment.order == w.number:
			f.whole = true
			f.endShipment()
		case w.kind == wordDamaged && f.whole:
			if f.whole = false; f.state && s.goal != nil {
				s.giveUpGoal()
			}
			s.lacking = slices.Insert(s.lacking, 0, ledger.Use{ID: f.id, Since: 1})
		}
	})
}

// Outdated reports whether the secret has changed, and with it the names of blobs that are known here and were not needed then. The Supply must then end.
func (s *Supply) Outdated(saved *ledger.Ledger) bool {
	return s.saved != nil && s.secret != saved.View.BlobSecret()
}

// follow moves the shipments along, and reports whether the listing has been compared with the saved state.
func (s *Supply) follow(saved *ledger.Ledger) bool {
	if s.replicaID != 0 && saved.View.Retired(s.replicaID) {
		s.forget()
	}
	if secret := saved.View.BlobSecret(); !secret.IsZero() && s.saved == nil && s.replicaID != 0 {
		s.saved, s.secret, s.lacking, s.moved = saved, secret, saved.Blobs(), true
		s.recognise(saved)
	}
	s.shipping = slices.DeleteFunc(s.shipping, func(f *file) bool { return !s.advance(f, saved) })
	return s.saved != nil
}

// PollBase is Poll for a leader that is not open, and so may not know all that earlier ones have counted on.
// It supplies what the next base needs, and drops no file that the holder has had whole.
func (s *Supply) PollBase(saved *ledger.Ledger) {
	if s.follow(saved) {
		s.pursueGoal(saved, 0)
		s.flush()
	}
}

// Poll moves the blobs along, and returns what a holder at home would have said of its own.
func (s *Supply) Poll(saved *ledger.Ledger, ownMissing msg.Missing) msg.Holdings {
	m := s.home.member
	if !s.follow(saved) {
		return s.unlisted(saved)
	}
	h := msg.Holdings{ReplicaID: s.replicaID, Reserved: s.shipReserved(saved)}
	matched := m.Replica.Matched(s.replicaID)
	s.pursueGoal(saved, matched)
	stranded := s.shipLacking(saved)
	if len(s.lacking) > 0 {
		h.LacksSince = s.lacking[0].Since
	}
	if stranded { // It lacks only what the leader does.
		h.Missing.Only = ownMissing.Only
	}
	if v := saved.View; len(v.Holders.Outgoing) > 0 && matched >= v.JointAt.Index {
		h.Height = v.Height
	}
	if at := m.Replica.Checkpointed(); at != s.reviewed {
		s.reviewed = at
		s.reviewGoal(saved)
		s.findUnused(saved)
	}
	s.dropUnused(saved, matched)
	s.flush()
	return h
}

// unlisted is the holdings until the holder has said what it has. A Body without blobs need not wait for that.
func (s *Supply) unlisted(saved *ledger.Ledger) (h msg.Holdings) {
	if h.ReplicaID = s.stream.Peer.ReplicaID; saved.UsesBlobs() {
		h.LacksSince = 1
	}
	return h
}

// recognise finds the blobs of the listed files.
func (s *Supply) recognise(saved *ledger.Ledger) {
	if len(s.files) == 0 {
		return
	}
	for _, use := range s.lacking {
		s.fileOf(use.ID)
	}
	for _, r := range saved.Reserved {
		s.fileOf(r.ID)
	}
	s.findUnused(saved)
}

// fileOf is for a blob that is needed.
func (s *Supply) fileOf(id blob.ID) *file {
	f := s.known[id]
	if f == nil {
		name := blind.BlobName(seal.Secret(s.saved.BlobSecret(id)), id)
		if f = s.files[name]; f == nil {
			f = &file{name: name}
		}
		f.id, s.known[id], s.files[name] = id, f, f
	}
	f.unusedAt = 0
	return f
}

// shipReserved returns the numbers of the reservations whose blobs are there.
func (s *Supply) shipReserved(saved *ledger.Ledger) (numbers []uint64) {
	bytes := 0
	for _, r := range saved.Reserved {
		f := s.fileOf(r.ID)
		if f.whole {
			numbers = append(numbers, r.Number)
		} else if bytes < s.home.member.Tuning.FlightBytes && s.ship(f) {
			bytes += r.Size
		}
	}
	return numbers
}

// shipLacking reports whether some blobs in use are not there, and the leader has none of those.
func (s *Supply) shipLacking(saved *ledger.Ledger) (stranded bool) {
	begun, bytes, looked, kept := 0, 0, 0, 0
	for ; looked < len(s.lacking) && begun < repairs && bytes < s.home.member.Tuning.FlightBytes; looked++ {
		use := s.lacking[looked]
		if !saved.UsesBlob(use.ID) || s.fileOf(use.ID).whole {
			continue
		}
		if s.lacking[kept], kept = use, kept+1; s.ship(s.known[use.ID]) {
			begun, bytes = begun+1, bytes+use.Size
		}
	}
	s.lacking = slices.Delete(s.lacking, kept, looked)
	return kept > 0 && begun == 0
}

// ship reports whether a file is on its way. It begins once the leader's own disk has the blob.
func (s *Supply) ship(f *file) bool {
	if store := s.home.member.Blobs; f.shipment == nil && store.Sealed(f.id) {
		f.shipment = &shipment{reading: store.Fetch(f.id)}
		s.shipping = append(s.shipping, f)
	}
	return f.shipment != nil
}

// advance reports whether a file is still being shipped.
func (s *Supply) advance(f *file, saved *ledger.Ledger) bool {
	ship := f.shipment
	switch {
	case ship == nil:
	case !f.sought && !saved.NeedsBlob(f.id) && f.state && saved.View.Version >= sparingVersion:
		f.endShipment()
		s.say(wordDrop, f.name, unlessWhole)
	case !f.sought && !saved.NeedsBlob(f.id): // No leader has counted this copy, or it would have been whole.
		s.drop(f)
	case ship.reading == nil:
	case ship.reading.Data != nil:
		s.offer(f, ship.reading.Data)
	case !s.home.member.Blobs.Sealed(f.id):
		f.endShipment()
	}
	return f.shipment != nil
}

func (s *Supply) offer(f *file, data []byte) {
	ship, secret := f.shipment, seal.Secret(s.saved.BlobSecret(f.id))
	ship.reading = nil
	var sealed blob.Blob
	s.home.owner.Go(func() { sealed = blind.SealBlob(secret, data) }, func() {
		if f.shipment == ship {
			s.orders++
			ship.order, ship.release = s.orders, s.home.sealedStore().Hold([]blob.Blob{sealed})
			s.say(wordFetch, f.name, ship.order)
		}
	})
}

func (f *file) stays(saved *ledger.Ledger) bool { return f.sought || saved.KeepsBlob(f.id) }

func (s *Supply) findUnused(saved *ledger.Ledger) {
	var found []*file
	for f := range maps.Values(s.files) {
		if f.unusedAt == 0 && !f.stays(saved) {
			f.unusedAt, found = saved.Index, append(found, f)
		}
	}
	slices.SortFunc(found, func(a, b *file) int { return blob.Compare(a.name, b.name) })
	s.unused = append(s.unused, found...)
}

// dropUnused waits for the holder's log, since whoever recovers from its copy alone needs the blobs as of where that ends.
func (s *Supply) dropUnused(saved *ledger.Ledger, matched uint64) {
	for ; len(s.unused) > 0 && s.unused[0].unusedAt <= matched && s.hasProgram(matched); s.unused = s.unused[1:] {
		if f := s.unused[0]; f.state {
			s.outdated = append(s.outdated, f)
		} else {
			s.dropIfUnused(f, saved)
		}
	}
	for ; len(s.outdated) > 0 && s.outdated[0].unusedAt <= s.wholeAt; s.outdated = s.outdated[1:] {
		s.dropIfUnused(s.outdated[0], saved)
	}
}

func (s *Supply) dropIfUnused(f *file, saved *ledger.Ledger) {
	if f.stays(saved) {
		f.unusedAt = 0
	} else if f.unusedAt != 0 && s.files[f.name] == f {
		s.drop(f)
	}
}

func (s *Supply) drop(f *file) {
	f.endShipment()
	delete(s.files, f.name)
	delete(s.known, f.id)
	s.say(wordDrop, f.name, 0)
}

// gain follows blobs into use. The leader may never have seen their reservations, if it applied both at once.
func (s *Supply) gain(uses []ledger.Use) {
	if s.saved == nil {
		return
	}
	for _, use := range uses {
		f := s.fileOf(use.ID)
		f.state = f.state || use.State
	}
	s.lacking, s.moved = append(s.lacking, uses...), s.moved || len(uses) > 0
}
