package sim

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// secrets is what a blind holder must never be sent, or keep. Each is known by its first eight bytes, which compression leaves as they are when they first occur.
type secrets struct {
	planted map[uint64]string
	// sieve has a bit for the hash of each, since most bytes are none.
	sieve [1 << 10]uint64
	// viewsAt has, for an entry, the last views with different holders that its leader knew, and latest has those of any leader.
	viewsAt map[logPosition]lastViews
	latest  lastViews
}

type lastViews struct{ newer, older *view.View }

func sieveBit(word uint64) (at, bit uint64) {
	hash := word * 0x9e3779b97f4a7c15 >> 48
	return hash >> 6, 1 << (hash & 63)
}

// plant does nothing in a world without a blind holder.
func (s *secrets) plant(what string, secret []byte) {
	if s != nil && len(secret) >= 8 {
		word := binary.LittleEndian.Uint64(secret)
		at, bit := sieveBit(word)
		s.planted[word], s.sieve[at] = what, s.sieve[at]|bit
	}
}

var (
	// An address begins with its machine's name, and is no secret.
	memberName = regexp.MustCompile(`host[0-9]+(?:[^:0-9]|$)`)
	// In a long enough text of letters, a name occurs by chance.
	sealedView = regexp.MustCompile(`"sealed":"[^"]*"`)
)

// found says which kinds of secret are in some bytes that a machine has.
func (s *secrets) found(data []byte, reader *machine) (kinds []string) {
	for i := 0; i+8 <= len(data); i++ {
		word := binary.LittleEndian.Uint64(data[i:])
		if at, bit := sieveBit(word); s.sieve[at]&bit != 0 && s.planted[word] != "" {
			kinds = append(kinds, s.planted[word])
		}
	}
	if bytes.Contains(data, []byte("host")) {
		for _, name := range memberName.FindAll(sealedView.ReplaceAll(data, nil), -1) {
			if !bytes.HasPrefix(name, []byte(reader.name)) {
				kinds = append(kinds, "a member's name")
			}
		}
	}
	return kinds
}

// plantSecrets adds those that the Body has apart from its values.
func (w *world) plantSecrets() {
	token := ident.Sum([]byte("a phone's token"))
	w.command(record.Command{Grant: &view.Token{Name: "phone", Secret: token}}, func(record.Result) {})
	w.secrets.plant("a token's hash", token[:])
	w.secrets.plant("a token's hash", []byte(token.String()))
	for line := range strings.Lines(w.first.Source) {
		if strings.HasSuffix(line, "{\n") && line[0] != ' ' {
			w.secrets.plant("the program's text", []byte(line))
			w.secrets.plant("the program's text", wire.MustJSON(line)[1:]) // as it is stored
		}
	}
	for _, m := range w.machines {
		if pass := m.opener().Reader(); pass != nil {
			w.secrets.plant("a member's key for seals", pass[len(pass)/2:])
			w.secrets.plant("a member's key for seals", wire.MustJSON(pass)[1:])
		}
	}
}

// watchSecrets checks a message. A remote holder that has been able to read is blind to the message's maker from when that knows so.
func (p *process) watchSecrets(to *machine, message []byte) {
	if p.secrets == nil || !to.remote || p.member == nil {
		return
	}
	member, passedOn := p.member.View().MemberByKey(to.key), message[0] == msg.KindTunnel && message[2] == 1
	if to.joinedBlind || member != nil && member.Blind && !passedOn {
		if kinds := p.secrets.found(message, to); kinds != nil {
			p.fail("%s sent the blind holder %s, in a message of kind %d", p.name, kinds[0], message[0])
		}
	}
}

// secretsKept lists the kinds that are anywhere on a machine's disk.
func (m *machine) secretsKept() (kinds []string) {
	search := func(data []byte) { kinds = append(kinds, m.secrets.found(data, m)...) }
	search(m.drive.meta)
	search(wire.MustJSON(m.view))
	for _, entry := range m.drive.entries {
		search(entry.Data)
	}
	for _, row := range m.drive.state {
		search(row.Key)
		search(row.Value)
	}
	for _, file := range m.drive.blobs {
		var whole disk.Part
		for _, part := range file.content() {
			whole.Data = append(whole.Data, make([]byte, max(0, part.Offset+len(part.Data)-len(whole.Data)))...)
		}
		readInto(whole, file.content())
		search(whole.Data)
	}
	return kinds
}

// sealedLog reports whether a drive's log is a blind replica's, by the format of its metadata.
func (d *drive) sealedLog() bool { return len(d.meta) > 0 && d.meta[0] == 5 }

// noteViews follows entries that are about to be written. The first to write one is its leader.
func (w *world) noteViews(entries []disk.Entry) {
	if w.secrets == nil || len(entries) == 0 {
		return
	}
	var known lastViews
	for _, m := range w.machines {
		if p := m.process; p != nil && p.member != nil && !m.cloned {
			if v := p.member.View(); v.Plan.Term == entries[0].Term && v.Plan.Leader == p.member.Self().Member {
				known = w.secrets.follow(v)
			}
		}
	}
	for _, entry := range entries {
		at := logPosition{entry.Index, entry.Term}
		if _, written := w.secrets.viewsAt[at]; !written {
			w.secrets.viewsAt[at] = known
		}
	}
}

func sameHolders(a, b *view.View) bool { return fmt.Sprint(a.Holders) == fmt.Sprint(b.Holders) }

// follow returns nothing for a leader that has been deposed.
func (s *secrets) follow(v *view.View) lastViews {
	switch last := s.latest.newer; {
	case last != nil && v.Height < last.Height:
		return lastViews{}
	case last == nil || !sameHolders(last, v):
		s.latest = lastViews{v, last}
	}
	return s.latest
}

// matchView requires that a blind holder is never two changes of holders behind its entries, or it could clear an image from
// before a swap. It may be one behind, since a leader with a slow disk hears of a change before it has applied that.
func (d *drive) matchView(entry disk.Entry) {
	var outline view.View
	if at, stored := d.state.find([]byte{2, 'v'}); stored {
		in := wire.NewReader(d.state[at].Value)
		in.Uint()
		_ = json.Unmarshal(in.Rest(), &outline) // The height then stays 0.
	}
	due := d.world.secrets.viewsAt[logPosition{entry.Index, entry.Term}].older
	if due != nil && outline.Height < due.Height && !sameHolders(&outline, due) {
		d.world.checker.Report(history.Disagreement, "the blind holder has entry %d, and only the view of height %d", entry.Index, outline.Height)
	}
}
