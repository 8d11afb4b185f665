package access

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/peers-bypass-network-rules.md.
func TestALaterJoinDialsOnlyThePrivateAddressesThatItsOperatorAllows(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	printer, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	Must(t, err)
	defer printer.Close()
	_, port, _ := net.SplitHostPort(printer.Addr().String())
	shared := NewDevice(t, "shared", "env", "BODYLINE_MEMBERS_AT=").Found("storage")
	tenant := NewDevice(t, "tenant").Found("storage")
	invite, err := api.ParseInvite(strings.TrimSpace(tenant.Invite()))
	Must(t, err)
	invite.Addrs = append([]string{printer.Addr().String(), "localhost:" + port}, invite.Addrs...)
	join := []string{"join", invite.Code(), "--name", "shared", "--dir", shared.Dir}

	Expect(t, 1, "--members-at "+strings.Join(invite.Addrs, ","), "", join...)
	Expect(t, 1, "is no network rule", "", append(join, "--members-at", "10.0.0.0/99")...)
	joined := Fetch[bodyline.Membership](t, append(join, "--members-at", tenant.Listen)...)
	if len(joined.Dials) != 1 || joined.Dials[0] != tenant.Listen {
		t.Errorf("the host dials %v, and only %s is allowed", joined.Dials, tenant.Listen)
	}
	Succeed(t, "status", "--wait", "--body", joined.Body, "--dir", shared.Dir)
	Must(t, printer.SetDeadline(time.Now().Add(100*time.Millisecond)))
	if conn, err := printer.Accept(); err == nil {
		conn.Close()
		t.Error("the host dialled a false address in the invite")
	}
}

func TestALaterJoinSaysWhichMembersItWillNotDial(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared", "env", "BODYLINE_MEMBERS_AT=").Found("storage")
	tenant, absent := NewDevice(t, "tenant").Found("storage"), NewDevice(t, "absent")
	Succeed(t, "join", tenant.Invite(), "--name", "absent", "--offer", "display", "--listen", absent.Listen, "--dir", absent.Dir)
	Expect(t, 0, "will not dial "+absent.Listen+".", "", "join", tenant.Invite(), "--members-at", tenant.Listen, "--name", "shared", "--dir", shared.Dir)
}
