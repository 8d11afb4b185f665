package sim

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// RestoreStory restores a blind holder's copy at random moments, while a large state changes faster than the uplink can follow.
// No seed picks it.
const RestoreStory = "sealed-copy-restores"

// A scribe rewrites its pages in turn, one at each beat. What a page says follows from the beat's number.
const (
	scribeBranch = `
variable "once" { start = 0 }
scribe "scribe" { from = once }
`
	pages, pageBytes = 2, 40 << 10
	beat             = 250 * ms
	pageMark         = "the page of beat "
)

func noise(seed uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // It cannot fail.
	return data
}

func pageOf(n uint64) []byte {
	text := binary.BigEndian.AppendUint64([]byte(pageMark), n)
	if n == 0 {
		return text
	}
	return append(text, noise(n, pageBytes)...)
}

type scribe struct{ state component.Saved[[]byte] }

func (scribe) Process(ctx component.Context, _ int, _ component.Value) error {
	ctx.SetTimer("beat", ctx.Now().Add(beat))
	return nil
}

func (s scribe) Wake(ctx component.Context, _ string, _ time.Time) error {
	count, _ := s.state.Load(ctx, "count")
	n := beatOf(count) + 1
	ctx.SetTimer("beat", ctx.Now().Add(beat))
	if err := s.state.Store(ctx, "count", pageOf(n)[:len(pageMark)+8]); err != nil {
		return err
	}
	return s.state.Store(ctx, strconv.FormatUint(n%pages, 10), pageOf(n))
}

// beatOf returns 0 for a page that is not there.
func beatOf(stored []byte) uint64 {
	if _, rest, found := bytes.Cut(stored, []byte(pageMark)); found {
		return binary.BigEndian.Uint64(rest)
	}
	return 0
}

// unsealed is a sealed copy as a member's key opens it.
type unsealed struct {
	body.Image
	opener seal.Opener
}

func (u unsealed) Each(visit func(key, value []byte) bool) error {
	return replica.Unseal(u.Image.Each, func(id ident.Body) (*seal.Ring, error) { return seal.NewRing(id, u.opener), nil }, visit)
}

// restorer checks what the holder's disk would give if the home were destroyed now.
type restorer struct {
	*world
	remote *machine
	opener seal.Opener
	// had has the beat of each page in the last restore that had only saved ones.
	had [pages]uint64
	// count is that restore's, and program the size of its source.
	count   uint64
	program int
	// remarks is how much noise the last deploy has had.
	remarks int
}

// restore reads an image of the drive, and so leaves the run as it was.
func (r *restorer) restore(prefer replica.Preference) (*ledger.Ledger, blob.Files, error) {
	image := &drive{files: r.remote.drive.image(), world: r.world, trimmed: r.remote.drive.trimmed}
	sealed, err := body.SalvageSealed(*image.storage(), r.tuning)
	if err != nil {
		return nil, blob.Files{}, err
	}
	defer sealed.Close()
	ancestor := body.Inheritance{Image: unsealed{sealed, r.opener}, Prefer: prefer}
	heir := &drive{world: newWorld(timeline{&agenda{random: rand.New(rand.NewPCG(0, 0))}}, Config{}), steady: ms}
	if _, err := body.Found(*heir.storage(), r.tuning, view.Member{Name: "heir"}, 1, time.Unix(0, 0), ancestor); err != nil {
		return nil, blob.Files{}, err
	}
	l, err := ledger.Open(heir, 0)
	return l, blob.Files{Disk: blobDrive{heir}, PieceBytes: r.tuning.PieceBytes}, err
}

// check requires the program, and that the pages are those of the restored count's beat, and no older than in an earlier restore.
// That holds for a restore that asks nothing, and for one whose owner answers that the state matters most.
func (r *restorer) check() {
	l, files, err := r.restore("")
	if errors.Is(err, replica.ErrUndecided) {
		l, files, err = r.restore(replica.PreferState)
	}
	if err != nil {
		r.fail("%s: the sealed copy restores nothing: %v", history.Missing, err)
		return
	}
	read := func(stored []byte) []byte {
		ref, large := blob.Read(stored)
		if !large {
			return stored
		}
		data, err := files.Get(ref.ID)
		if data == nil {
			r.fail("the restored Body names a large value that it lacks (%v)", err)
		}
		return slices.Concat(ref.Head, data, ref.Tail)
	}
	r.program = len(read(l.Source()))
	c, deployed := l.Graph.Index("scribe")
	if !deployed {
		r.fail("the restored Body has an earlier program than the holder had")
		return
	}
	r.count = beatOf(l.State(c, []byte("count")))
	for page := range r.had {
		stored := read(l.State(c, []byte(strconv.Itoa(page))))
		switch n := beatOf(stored); {
		case n < r.had[page]:
			r.fail("%s: page %d is restored as of beat %d, though the holder had it as of beat %d", history.Missing, page, n, r.had[page])
		case n > r.count || n > 0 && (n%pages != uint64(page) || !bytes.Contains(stored, pageOf(n))):
			r.fail("page %d of beat %d was never written so, by beat %d", page, n, r.count)
		case n+pages <= r.count:
			r.fail("page %d is restored as of beat %d beside the count of beat %d, which the home never had together", page, n, r.count)
		case n <= r.savedBeat():
			r.had[page] = n
		}
	}
}

// savedBeat is the last that a checkpoint at home has.
func (r *restorer) savedBeat() (n uint64) {
	for _, m := range without(r.machines, r.remote) {
		for area := range byte(2) {
			if l, err := ledger.Open(&drive{files: m.drive.files, world: r.world}, area); err == nil {
				if c, deployed := l.Graph.Index("scribe"); deployed {
					n = max(n, beatOf(l.State(c, []byte("count"))))
				}
			}
		}
	}
	return n
}

func runRestores(config Config, faults func(*restorer)) Result {
	config.adjust = func(w *world) {
		w.light, w.withDevices, w.crowd = true, false, 0
		w.tuning = body.Tuning{Senders: 1, PieceBytes: 1 << 10, CheckpointBytes: 2 << 10, KeptLogBytes: 1, ChunkBytes: 4 << 10}
		w.expectRemote()
	}
	return runStory(config, func(*world) story { return story{RestoreStory, 2, 2, func(w *world) { w.restoreAtRandom(faults) }} })
}

func (w *world) restoreAtRandom(faults func(*restorer)) {
	w.must(w.kinds.Add(component.Kind{Name: "scribe", Standard: true, Unbounded: true, Build: func(b component.Builder) component.Processor {
		b.From()
		return scribe{component.Keeps[[]byte](b)}
	}}))
	r := &restorer{world: w, opener: w.machines[0].opener()}
	r.remote = w.admitRemote()
	home := without(w.members(), r.remote)
	w.draining, w.outsidePromises = true, true
	w.review()
	r.deploy()
	w.wait(3 * time.Second)
	over := false
	w.every(time.Second, func() {
		if !over {
			r.check()
		}
	})
	widen := r.remote.unreliable(w.impair(home, []*machine{r.remote}, thinning))
	faults(r)
	last := r.savedBeat()
	w.await("the sealed copy to advance", settleLimit, func() bool { return slices.Min(r.had[:]) > last && r.program > r.remarks })
	over = true
	widen()
}

func (r *restorer) deploy() {
	program, err := r.extend(r.first, fmt.Sprintf("%s# %s\n", scribeBranch, hex.EncodeToString(noise(uint64(r.remarks), r.remarks))))
	r.must(err)
	saved := false
	r.command(record.Command{Deploy: &record.Deploy{Program: program}}, func(record.Result) { saved = true })
	r.await("the deploy", settleLimit, func() bool { return saved })
}

func (r *restorer) randomFaults() {
	home := without(r.members(), r.remote)
	for range 5 {
		switch r.wait(r.between(0, 4*time.Second)); r.random.IntN(5) {
		case 0:
			r.remarks += 60 << 10
			r.deploy()
		case 1: // A change of readers calls for a base.
			settings := r.newest.Settings
			settings.BackupKey = pick(&r.timeline, backupKey, "")
			r.command(record.Command{Settings: &settings}, func(record.Result) {})
		default:
			back := r.kill(pick(&r.timeline, r.remote, home[0], home[1]))
			r.wait(r.between(0, 10*time.Second))
			back()
		}
	}
}
