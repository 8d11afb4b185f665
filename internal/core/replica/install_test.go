package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func keysIn(m testkit.Memory, area byte) testkit.Memory {
	found := testkit.Memory{}
	for key, value := range m {
		if key[0] == area {
			found[key[1:]] = value
		}
	}
	return found
}

const (
	tableKeys, valueBytes = 400, 100
	tableBytes            = tableKeys * valueBytes
	smallPage             = 1 << 10
)

// snapshotRig owns the two ends of a snapshot, and runs their work and messages in order.
type snapshotRig struct {
	Owner
	*rand.Rand
	t                *testing.T
	source, target   testkit.Memory
	sender, receiver *Replica
	now              time.Duration
	events           []func()
	// messages is the part of the events that a broken connection loses.
	messages []func()
	carried  int
}

const senderID, receiverID = 1, 2

func newSnapshotRig(t *testing.T, seed uint64) *snapshotRig {
	c := &snapshotRig{t: t, Rand: rand.New(rand.NewPCG(seed, 0)), source: testkit.Memory{}, target: testkit.Memory{}}
	for key := range tableKeys {
		c.set(2 * key)
	}
	c.elect(1)
	c.restartReceiver()
	return c
}

func (c *snapshotRig) Now() time.Duration   { return c.now }
func (*snapshotRig) Strain() Strain         { return Strain{} }
func (*snapshotRig) Reaches(uint64) bool    { return true }
func (*snapshotRig) Supplies(uint64) bool   { return true }
func (*snapshotRig) Message(int) []byte     { return nil }
func (c *snapshotRig) Go(work, then func()) { c.events = append(c.events, work, then) }

func (c *snapshotRig) SendTo(replicaID uint64, message []byte, bulk bool) {
	c.messages = append(c.messages, func() {
		in := wire.NewReader(message[1:])
		if replicaID == senderID {
			c.sender.receivePageAck(receiverID, &in)
		} else {
			c.carried += len(message)
			c.receiver.receivePage(senderID, &in)
		}
	})
}

func (c *snapshotRig) replica(state testkit.Memory) *Replica {
	return &Replica{Config: Config{Owner: c, Storage: disk.Storage{State: state}, ChunkBytes: smallPage}}
}

func (c *snapshotRig) restartReceiver() { c.receiver = c.replica(c.target) }

func (c *snapshotRig) elect(term uint64) {
	r := c.replica(c.source)
	var err error
	r.ledger, err = ledger.New(c.source, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}, 1)
	r.fail(err)
	r.fail(r.ledger.BeginCheckpoint().Write(c.source))
	r.node, err = raft.NewRawNode(&raft.Config{ID: 1, Storage: raft.NewMemoryStorage(), HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1, Logger: quiet})
	if r.fail(err); r.err != nil {
		c.t.Fatal(r.err)
	}
	r.log.reset(Position{})
	r.leading, c.sender = term, r
}

func sourceKey(key int) string { return fmt.Sprintf("\x00z%04d", key) }

func (c *snapshotRig) set(key int) {
	c.source[sourceKey(key)] = fmt.Appendf(nil, "%0*d", valueBytes-10, c.Uint64())
}

// change sets, adds or removes some keys.
func (c *snapshotRig) change(keys int) {
	for range keys {
		if key := c.IntN(2 * tableKeys); c.IntN(2) == 0 {
			c.set(key)
		} else {
			delete(c.source, sourceKey(key))
		}
	}
}

// copy begins a snapshot, and breaks its connection once so many bytes have crossed.
func (c *snapshotRig) copy(bytes int) {
	c.carried = 0
	c.sender.beginSnapshot(receiverID)
	for _, checkpointed := range c.sender.waiters {
		checkpointed()
	}
	for c.sender.waiters = nil; len(c.events)+len(c.messages) > 0; {
		queue := &c.events
		if len(c.events) == 0 || len(c.messages) > 0 && c.IntN(2) == 0 {
			queue = &c.messages
		}
		next := (*queue)[0]
		*queue = (*queue)[1:]
		if next(); c.carried >= bytes {
			c.messages = nil
			c.sender.abortSnapshot(receiverID)
			c.receiver.abortSnapshot(senderID)
		}
	}
}

// finish completes a snapshot of want, for which at most so many bytes may cross.
func (c *snapshotRig) finish(want testkit.Memory, bytes int) {
	c.t.Helper()
	c.copy(10 * tableBytes)
	if len(c.sender.outgoing) > 0 || c.receiver.err != nil || !maps.EqualFunc(keysIn(c.target, 1), want, slices.Equal) {
		c.t.Fatalf("the copy is unfinished or wrong: %v", c.receiver.err)
	}
	if c.carried > bytes {
		c.t.Errorf("%d bytes crossed, of a state of %d", c.carried, tableBytes)
	}
}

func TestABrokenCopyResumesWithItsImage(t *testing.T) {
	c := newSnapshotRig(t, 1)
	want := keysIn(c.source, 0)
	c.copy(tableBytes * 9 / 10)
	c.change(tableKeys)
	c.now += resumeTime
	if c.sender.expireSnapshots(); c.sender.SendingSnapshot() || c.sender.copiesFrom() != 0 {
		t.Fatal("a broken copy is not sent, but must keep its log")
	}
	c.finish(want, tableBytes/3)
}

func TestABrokenCopyLetsGoInTheEnd(t *testing.T) {
	c := newSnapshotRig(t, 1)
	c.copy(tableBytes / 2)
	c.now += resumeTime + 1
	if c.sender.trimLog(); len(c.sender.outgoing) > 0 {
		t.Fatal("the image is still open")
	}
}

func TestABrokenCopyLetsGoThoughTheBodyIsQuiet(t *testing.T) {
	c := newSnapshotRig(t, 1)
	c.copy(tableBytes / 2)
	c.sender.checkpoint = Position{c.sender.ledger.Index, c.sender.ledger.Term}
	c.sender.log.reset(c.sender.checkpoint)
	c.sender.CheckpointBytes = tableBytes
	for next := c.now; next != never && c.now < time.Hour; next = c.sender.pollCheckpoint(c.now) {
		c.now = next
		for c.sender.pollCheckpoint(c.now); len(c.events) > 0; c.events = c.events[1:] {
			c.events[0]()
		}
	}
	if len(c.sender.outgoing) > 0 || c.now > 2*checkpointDelay {
		t.Fatalf("after %v, %d images are open", c.now, len(c.sender.outgoing))
	}
}

func TestANewLeaderSendsARestartedReceiverOnlyWhatDiffers(t *testing.T) {
	for seed := range uint64(20) {
		c := newSnapshotRig(t, seed)
		c.copy(tableBytes * 9 / 10)
		c.change(3)
		c.elect(2)
		c.restartReceiver()
		c.finish(keysIn(c.source, 0), tableBytes/2)
	}
}

func TestACopyIsExactWhateverEarlierOnesLeft(t *testing.T) {
	testkit.Long(t)
	for seed := range uint64(30) {
		c := newSnapshotRig(t, seed)
		for term := range uint64(3) {
			c.copy(1 + c.IntN(tableBytes*3/2))
			c.change(c.IntN(1 << c.IntN(12)))
			c.elect(term + 2)
		}
		c.finish(keysIn(c.source, 0), 2*tableBytes)
	}
}

// lastMessage keeps what its replica sent last.
type lastMessage struct {
	*snapshotRig
	sent []byte
}

func (l *lastMessage) SendTo(_ uint64, message []byte, _ bool) { l.sent = message }

func TestAMissedPageEndsTheWaitForItsAnswer(t *testing.T) {
	c := newSnapshotRig(t, 1)
	link := &lastMessage{snapshotRig: c}
	c.sender.Owner, c.receiver.Owner = link, link
	c.sender.outgoing = []*outgoing{{replicaID: receiverID, attempt: &attempt{}, measured: true}}
	if c.sender.offer(c.sender.outgoing[0]); !IsPage(link.sent) || !c.sender.SendingSnapshot() {
		t.Fatal("no snapshot was offered")
	}
	c.receiver.MissedPage(senderID)
	if c.sender.Receive(receiverID, link.sent); c.sender.SendingSnapshot() || c.sender.Err() != nil {
		t.Errorf("the sender still waits, or has failed: %v", c.sender.Err())
	}
}

// Its leader resigns without losing touch, and the next one has enough log to do without a snapshot.
func TestASnapshotFromAnEarlierTermIsNotAwaited(t *testing.T) {
	c := newSnapshotRig(t, 1)
	link := &lastMessage{snapshotRig: c}
	c.sender.Owner, c.receiver.Owner = link, link
	c.receiver.ledger, c.receiver.node, c.receiver.meta.term = c.sender.ledger, c.sender.node, 1
	c.sender.outgoing = []*outgoing{{replicaID: receiverID, attempt: &attempt{}, measured: true}}
	c.sender.offer(c.sender.outgoing[0])
	if c.receiver.Receive(senderID, link.sent); !c.receiver.Installing() {
		t.Fatalf("the offer was not taken: %v", c.receiver.Err())
	}
	if c.receiver.meta.term++; c.receiver.Installing() {
		t.Error("it still waits for the snapshot")
	}
}

type trimmedLog struct{ disk.Log }

func (trimmedLog) Trim(uint64) {}

func TestACopyThatIsNeverAnsweredLetsTheLogGo(t *testing.T) {
	c := newSnapshotRig(t, 1)
	r := c.sender
	r.log.disk = trimmedLog{}
	r.outgoing = []*outgoing{{replicaID: receiverID, attempt: &attempt{}}}
	for range 100 {
		r.log.extend(1, 1<<20)
		r.checkpoint.Index = r.log.last()
		if r.trimLog(); r.log.bytesAfter(0) > 16<<20 {
			t.Fatalf("after %d MiB, the log has %d", r.log.last(), r.log.bytesAfter(0)>>20)
		}
		if r.log.last() == 1 && !r.SendingSnapshot() {
			t.Fatal("the copy was ended at once")
		}
	}
}

func TestACopyFarPastTheShareIsDeclined(t *testing.T) {
	r := newSnapshotRig(t, 1).receiver
	if r.SetShare(64 << 20); !r.declines(1<<30, func() {}) || !r.OverShare() {
		t.Error("1 GiB is taken")
	}
	if r.declines(96<<20, func() {}) || r.OverShare() {
		t.Error("a Body that is merely full is declined")
	}
}

func TestACopyThatMetAFullDiskIsTriedAgain(t *testing.T) {
	const total = 1 << 30
	c := newSnapshotRig(t, 1)
	r := c.receiver
	// The disk is as it was at the offer, by the time of the next.
	failAt := func(free int64) {
		t.Helper()
		if r.SetFree(free); r.declines(total, func() {}) {
			t.Fatalf("at %v, a copy is declined with %d bytes free", c.now, free)
		}
		if r.SetFree(1); !r.outgrows(&incoming{bytes: total / 2, total: total}, 0) {
			t.Fatal("the copy goes on filling the disk")
		}
		r.SetFree(free)
	}
	failAt(2 * total)
	for _, wait := range []time.Duration{time.Minute, 2 * time.Minute} {
		if c.now += wait - time.Second; !r.declines(total, func() {}) {
			t.Fatalf("it is tried again within %v", wait)
		}
		c.now += time.Second
		failAt(2 * total)
	}
	failAt(100 * total)
	failAt(100 * total)
}

// checkpoint runs one on a replica, to its end.
func (c *snapshotRig) checkpoint(r *Replica) {
	for r.pollCheckpoint(c.now); len(c.events) > 0; c.events = c.events[1:] {
		c.events[0]()
	}
}

func TestABackupOutlastsTheCheckpointThatASnapshotOvertakes(t *testing.T) {
	c, images := newSnapshotRig(t, 1), 0
	c.sender.log.reset(Position{c.sender.ledger.Index, c.sender.ledger.Term})
	c.sender.Backup(func(*Image) { images++ })
	c.sender.pollCheckpoint(c.now)
	c.sender.abandonCheckpoints()
	if c.checkpoint(c.sender); images != 1 {
		t.Errorf("the backup got %d images", images)
	}
}

func TestHalfACopyGoesOnlyOnceTheLogHasGoneOnWithoutIt(t *testing.T) {
	c := newSnapshotRig(t, 1)
	r := c.sender
	r.log.reset(Position{r.ledger.Index, r.ledger.Term})
	r.loaded = r.log.last()
	c.source["\x01half"] = []byte("a copy")
	for _, kept := range []int{1, 0} {
		r.afterCheckpoint(func() {})
		if c.checkpoint(r); len(keysIn(c.source, 1)) != kept || len(keysIn(c.source, 0)) < tableKeys {
			t.Fatalf("the areas have %d and %d keys, and the spare one should have %d", len(keysIn(c.source, 0)), len(keysIn(c.source, 1)), kept)
		}
		r.log.extend(r.ledger.Term, 1)
	}
}

func TestChunksShareAWriteAndOnlyAFewAreAnsweredBeforeIt(t *testing.T) {
	c, answered := newSnapshotRig(t, 1), -1
	r := c.receiver
	r.incoming = &incoming{}
	for n := range 2 * gatheredChunks {
		pairs := wire.AppendBytes(wire.AppendBytes(nil, []byte(sourceKey(n))), make([]byte, smallPage-16))
		r.storeChunk(r.incoming, chunk{pairs: pairs}, func(ok bool, _ ...byte) {
			if ok {
				answered = max(answered, n)
			}
		})
	}
	if answered+1 != gatheredChunks || len(r.jobs) != 1 {
		t.Errorf("during the first write, %d chunks were answered and %d more writes waited", answered+1, len(r.jobs))
	}
	for ; len(c.events) > 0; c.events = c.events[1:] {
		c.events[0]()
	}
	if answered+1 != 2*gatheredChunks || len(c.target) != 2*gatheredChunks {
		t.Errorf("in the end %d chunks were answered and %d stored", answered+1, len(c.target))
	}
}
