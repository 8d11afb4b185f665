package holders

import (
	"crypto"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// papers are what a device's folder holds of its one Body.
type papers struct {
	*hostdir.Identity
	Admission admission.Chain
}

func papersOf(d *Device) (p papers) {
	identity, err := hostdir.Inspect(d.Dir)
	Must(d.T, err)
	path := filepath.Join(d.Dir, "identity", "bodies", identity.Views[0].Body.String()+".json")
	Must(d.T, json.Unmarshal([]byte(Read(d.T, path)), &p))
	p.Identity = identity
	return p
}

// prove shows a proof to a running device, and reports whether it was accepted. It tells no news.
func (p papers) prove(t *testing.T, at papers, proof []byte) bool {
	config := transport.ClientConfig(&p.Certificate, func(key ident.Key) bool { return key == at.Key })
	config.NextProtos = []string{"bodyline-knock/1"}
	conn, err := tls.Dial("tcp", at.Local, config)
	Must(t, err)
	defer conn.Close()
	Must(t, conn.SetDeadline(time.Now().Add(Patience)))
	request := slices.Concat(at.Views[0].Body[:], admission.Claim{ID: 1000, Chain: proof}.Encode())
	if _, err = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the knock got neither a yes nor a no")
	}
	return err == nil
}

func TestASleeperBelievesOnlyAMemberThatJoinedWhileItWasAway(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	founder := NewDevice(t, "founder").Found("storage")
	sleeping := NewDevice(t, "sleeper").Join(founder, "")
	leaving, joining, outside := NewDevice(t, "removed"), NewDevice(t, "newcomer"), NewDevice(t, "stranger")
	leaving.Enrol(founder.Invite(), "")
	founder.Do("remove", "removed")
	outside.Do("init", "--name", "stranger", "--listen", outside.Listen)
	Eventually(t, "the sleeper save the removal", func() bool { return len(papersOf(sleeping).Views[0].Former) == 1 })
	sleeping.Kill()
	joining.Enrol(founder.Invite(), "")
	founder.Kill()
	sleeping.Run()

	sleeper, removed, newcomer, stranger := papersOf(sleeping), papersOf(leaving), papersOf(joining), papersOf(outside)
	signed := func(by, subject papers) admission.Chain {
		chain, err := by.Admission.Extend(by.Certificate.PrivateKey.(crypto.Signer), sleeper.Views[0].Body, &view.Member{ID: 1000, Key: subject.Key})
		Must(t, err)
		return chain
	}
	altered := slices.Clone(newcomer.Admission)
	altered[0]++ // its id
	for _, c := range []struct {
		what   string
		caller papers
		proof  []byte
	}{
		{"a stranger with no proof", stranger, nil},
		{"a stranger that signs for itself", stranger, signed(stranger, stranger)},
		{"a stranger with a copy of a true proof", stranger, newcomer.Admission},
		{"a stranger for whom a removed member signs", stranger, signed(removed, stranger)},
		{"a removed member with its old proof", removed, removed.Admission},
		{"a removed member that signs for itself", removed, signed(removed, removed)},
		{"an altered proof", newcomer, altered},
		{"a proof past the limit", newcomer, slices.Concat(newcomer.Admission, make([]byte, 16<<10))},
	} {
		if c.caller.prove(t, sleeper, c.proof) {
			t.Errorf("the sleeper accepted %s", c.what)
		}
	}
	if !newcomer.prove(t, sleeper, newcomer.Admission) {
		t.Error("the sleeper refused a true proof")
	}

	joining.Run()
	sleeping.Await("the newcomer, and nobody else", func(s bodyline.Status) bool {
		return len(s.Members) == 3 && s.Members[2].Name == "newcomer" && s.Members[2].Up
	})
}
