package sim

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

const sealedStory = bulkStory + "-sealed"

// sealedStories have large values and a blind holder.
var sealedStories = []story{
	{sealedStory, 2, 2, (*world).largeValuesInTurns},
	{sealedStory + "-heirs", 2, 2, (*world).sealedHeirs},
}

func (w *world) noteBlobSecret() {
	if secret := seal.Secret(w.newest.BlobSecret()); secret != (seal.Secret{}) && !slices.Contains(w.blobSecrets, secret) {
		w.blobSecrets = append(w.blobSecrets, secret)
	}
}

// fileOn gives the name that the file of a blob at home has on this machine.
func (m *machine) fileOn(name string) string {
	if member := m.newest.MemberByKey(m.key); member != nil && member.Blind {
		for _, secret := range m.blobSecrets {
			if file := m.sealedName(secret, name); m.drive.blobs[file].sealed {
				return file
			}
		}
	}
	return name
}

func (w *world) sealedName(secret seal.Secret, name string) string {
	sealed := blind.BlobName(secret, w.blobNamed(name))
	return sealed.Hash.String() + "-" + strconv.Itoa(sealed.Size)
}

func (w *world) blobNamed(name string) (id blob.ID) {
	hash, size, _ := strings.Cut(name, "-")
	w.must(id.Hash.UnmarshalText([]byte(hash)))
	id.Size, _ = strconv.Atoi(size)
	return id
}

// plantBlob makes a secret of the hash of each blob at home, since with that its key follows from the view.
func (d *drive) plantBlob(name string) {
	w := d.world
	if w.secrets != nil && !w.readableRemote && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.remote && m.drive == d }) {
		hash := w.blobNamed(name).Hash
		w.secrets.plant("a large value's hash", hash[:])
	}
}

// equipAlike lets either holder at home run the whole program.
func (w *world) equipAlike() {
	var offers []string
	for _, m := range w.machines {
		offers = append(offers, m.offers...)
	}
	offers = slices.Compact(slices.Sorted(slices.Values(offers)))
	for _, m := range w.machines {
		m.offers = offers
		w.checker.Offers(m.name, offers...)
		w.command(record.Command{Update: &record.Update{Name: m.name, Offers: &offers}}, func(record.Result) {})
	}
}

// guardHeld checks the disks until end is called.
func (b *bulkPath) guardHeld() (end heal) {
	guarding := true
	var guard func()
	guard = func() {
		if b.requireHeld(); guarding {
			b.after(20*ms, guard)
		}
	}
	guard()
	return func() { guarding = false }
}

func (b *bulkPath) saveMore(count int) {
	want := len(b.savedPads()) + count
	b.await("large values to be saved", settleLimit, func() bool {
		if b.waiting() < want+2 && !b.feeders[0].pipeline.Full() {
			b.feeders[0].produce()
		}
		return len(b.savedPads()) >= want
	})
}

// awaitCollection waits for the checkpoints that free the blobs that have been read. These blind holders must then lose every file.
func (w *world) awaitCollection(emptied ...*machine) {
	w.draining = true
	w.review()
	w.await("the blobs to be collected", 3*settleLimit, func() bool {
		return !slices.ContainsFunc(w.holders(), func(m *machine) bool { return m.drive.blobBytes() >= bulkBytes })
	})
	for _, m := range emptied {
		w.await("the blind holder's blobs to go", settleLimit, func() bool { return len(m.drive.blobs) == 0 })
	}
	w.rest(0)
}

// largeValuesInTurns has each holder at home save large values while the other is off, and then read those that it never had.
func (w *world) largeValuesInTurns() {
	w.equipAlike()
	remote := w.admitRemote()
	home := shuffled(&w.timeline, without(w.members(), remote))
	roaming := filter(w.senders, func(s *sender) bool { return s.pinned == nil })
	bulk := w.watchBulk()
	for _, s := range roaming {
		s.pinned = nil
	}
	back := w.kill(home[1])
	for turn := range 3 {
		read, end := w.stall(w.readers[0]), bulk.guardHeld()
		bulk.saveMore(1 + w.random.IntN(3))
		if w.oneIn(2) {
			pick(&w.timeline, w.kill, func(m *machine) heal { return w.pause(m, false) })(remote)()
			bulk.saveMore(1)
		}
		w.linger()
		next := pick(&w.timeline, w.kill, func(m *machine) heal { return w.split(m) })(home[turn%2])
		end()
		back()
		back = next
		waiting := bulk.savedPads()
		read()
		w.checker.Stalled(bulk.output, true)
		w.await("the large values to arrive", settleLimit, func() bool {
			left := bulk.savedPads()
			maps.DeleteFunc(waiting, func(pad string, _ bool) bool { return !left[pad] })
			return len(waiting) == 0
		})
	}
	back()
	bulk.drain()
	w.awaitCollection()
}

// sealedHeirs seats a blind holder among large values that wait, replaces both holders at home on thin links, and then cuts some of its files short.
func (w *world) sealedHeirs() {
	bulk := w.watchBulk()
	read, end := w.stall(w.readers[0]), bulk.guardHeld()
	bulk.saveMore(3)
	home := w.members()
	w.linkRate, w.draining = 4*thinRate, true
	w.review()
	remote := w.admitRemote()
	for _, m := range home {
		w.replace(m)
		w.await(m.name+" to leave", 2*settleLimit, func() bool { return m.gone })
	}
	end()
	w.linkRate = 0
	w.settle()

	for _, name := range slices.Sorted(maps.Keys(remote.drive.blobs)) {
		if file := remote.drive.blobs[name]; w.oneIn(2) {
			file.writes, file.synced = nil, 0
			remote.drive.blobs[name] = file
		}
	}
	w.kill(remote)()
	w.wait(history.RecoveryLimit)
	w.await("the blind holder's blobs to be mended", settleLimit, func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(remote.drive.blobs)), func(f blobFile) bool { return len(f.writes) == 0 })
	})
	if w.oneIn(2) { // A third at home takes its seat.
		w.join(home[0].offers, func() {})
		w.settle()
		if slices.Contains(w.holders(), remote) {
			w.fail("the blind holder has kept its seat")
		}
		bulk.requireSealedOn(remote)
	}
	read()
	bulk.drain()
	w.awaitCollection(remote)
}

// requireSealedOn checks that a blind holder has each of the large values that wait, and that its file opens.
func (b *bulkPath) requireSealedOn(remote *machine) {
	lacking := b.savedPads()
	if len(lacking) == 0 {
		b.fail("no large value waits")
	}
	files := blob.Files{Disk: blobDrive{&drive{files: remote.drive.image(), world: b.world}}, PieceBytes: b.tuning.PieceBytes, Matches: blind.BlobMatches}
	for _, m := range without(b.holders(), remote) {
		for name := range m.drive.blobs {
			id := b.blobNamed(name)
			for _, secret := range b.blobSecrets {
				sealed, _ := files.Get(blind.BlobName(secret, id))
				if data, err := blind.OpenBlob(secret, id, sealed); err == nil {
					maps.DeleteFunc(lacking, func(pad string, _ bool) bool { return bytes.Contains(data, []byte(pad)) })
				}
			}
		}
	}
	if len(lacking) > 0 {
		b.fail("the blind holder lacks %d of the large values that wait", len(lacking))
	}
}
