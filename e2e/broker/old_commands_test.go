package broker

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-outage-keeps-old-command.md
func TestACommandsWaitForALeaderCountsTowardsItsExpiry(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, lock, phone := doorOfThreeHosts(t, expiringLock, 2, &packets.Connect{})
	hosts[0].Signal(syscall.SIGSTOP)
	hosts[1].Signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second) // If the third host led, it has resigned by now.
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	Must(t, phone.Conn.Close())
	time.Sleep(6 * time.Second)
	hosts[0].Signal(syscall.SIGCONT)
	hosts[1].Signal(syscall.SIGCONT)
	ConnectWire(t, hosts[2].Addr, &packets.Connect{}).Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

const expiringLock = `mqtt_in "phone" {
	  topic   = "phone"
	  payload = string
	}
	mqtt_out "lock" {
	  from   = phone
	  topic  = "lock"
	  expiry = "5s"
	}`

// doorOfThreeHosts connects the lock to one host, and the phone to the last.
func doorOfThreeHosts(t *testing.T, program string, lockAt int, hello *packets.Connect) (hosts []*BrokerHost, lock, phone *WireClient) {
	hosts = OpenBrokerHosts(t, 3)
	Succeed(t, "deploy", "--dir", hosts[0].Dir, Write(t, "door.hcl", program))
	AwaitWhole(t, hosts)
	lock, phone = ConnectWire(t, hosts[lockAt].Addr, Lasting("lock")), ConnectWire(t, hosts[2].Addr, hello)
	lock.Subscribe("lock", 0)
	return hosts, lock, phone
}

// unlockAtAPausedHost has a command wait past its expiry. The phone sends these packets just before the host wakes.
func unlockAtAPausedHost(t *testing.T, later ...packets.Packet) {
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", expiringLock))
	lock, phone := ConnectWire(t, h.Addr, Lasting("lock")), ConnectWire(t, h.Addr, &packets.Connect{})
	lock.Subscribe("lock", 0)
	h.Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1})
	time.Sleep(6 * time.Second)
	for _, packet := range later {
		phone.Send(packet)
	}
	h.Signal(syscall.SIGCONT)
	NextPacket[*packets.Puback](phone)
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

func TestACommandsWaitAtAPausedHostCountsTowardsItsExpiry(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	unlockAtAPausedHost(t)
}

func TestALaterPacketDoesNotMakeAnUnreadCommandNew(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	unlockAtAPausedHost(t, &packets.Publish{Topic: "battery"})
}

// See journal/bugs/expiry-up-to-a-second-late.md.
func TestALaterPacketDoesNotHideAPauseOfUnderASecond(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	h.Deploy(strings.Replace(expiringLock, "5s", "200ms", 1))
	lock, phone := ConnectWire(t, h.Addr, Lasting("lock")), ConnectWire(t, h.Addr, &packets.Connect{})
	lock.Subscribe("lock/#", 0)
	for range 3 { // The host's pulse alone shows some such pauses.
		h.Signal(syscall.SIGSTOP)
		time.Sleep(200 * time.Millisecond) // Its threads stop one by one.
		phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1})
		time.Sleep(400 * time.Millisecond)
		phone.Send(&packets.Publish{Topic: "battery"})
		h.Signal(syscall.SIGCONT)
		NextPacket[*packets.Puback](phone)
		time.Sleep(time.Second)
		phone.Publish("lock/bell", "ring", false)
		lock.Expect("lock/bell", "ring")
	}
}

// The first message fills the connection's credit, so the host stops reading before the command comes.
func TestALaterPacketDoesNotRenewACommandThatAHostWithoutALeaderLeftUnread(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, lock, phone := doorOfThreeHosts(t, expiringLock, 2, &packets.Connect{})
	hosts[0].Kill()
	hosts[1].Kill()
	for range 2 {
		phone.Send(&packets.Publish{Topic: "picture", Payload: make([]byte, 40_000)})
	}
	time.Sleep(time.Second)
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1})
	time.Sleep(6 * time.Second)
	phone.Send(&packets.Publish{Topic: "battery"})
	hosts[0].Serve(t)
	hosts[1].Serve(t)
	NextPacket[*packets.Puback](phone)
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

// The host has not read on when the fresh command comes, which lies behind the old one. See journal/bugs/fresh-command-missing-after-outage.md.
func TestAFreshCommandBehindAnOldOneThatLiesUnreadIsCarriedOut(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, lock, phone := doorOfThreeHosts(t, expiringLock, 2, &packets.Connect{})
	hosts[0].Signal(syscall.SIGSTOP)
	hosts[1].Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Their threads stop one by one.
	for range 2 {
		phone.Send(&packets.Publish{Topic: "picture", Payload: make([]byte, 40_000)})
	}
	time.Sleep(2 * time.Second)
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	time.Sleep(6 * time.Second)
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("ring")})
	hosts[0].Signal(syscall.SIGCONT)
	hosts[1].Signal(syscall.SIGCONT)
	lock.Expect("lock", "ring")
}

// A standby cannot take over, so the leader wakes and reads what was passed to it.
func TestACommandsWaitOnItsWayToAPausedLeaderCountsTowardsItsExpiry(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := append(OpenBrokerHosts(t, 1), NewBrokerHost(t, "standby"))
	invite := Fetch[struct{ Code string }](t, "invite", "--dir", hosts[0].Dir)
	Succeed(t, "join", invite.Code, "--dir", hosts[1].Dir, "--name", "standby", "--listen", "127.0.0.1:0")
	hosts[1].Serve(t)
	Succeed(t, "deploy", "--dir", hosts[0].Dir, Write(t, "door.hcl", expiringLock))
	lock, phone := ConnectWire(t, hosts[1].Addr, Lasting("lock")), ConnectWire(t, hosts[1].Addr, &packets.Connect{})
	lock.Subscribe("lock", 0)
	hosts[0].Signal(syscall.SIGSTOP)
	time.Sleep(20 * time.Millisecond) // The other host has yet to miss it.
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1})
	time.Sleep(20 * time.Millisecond)
	hosts[1].Signal(syscall.SIGSTOP) // So it cannot take its stream back, as in a cut.
	time.Sleep(6 * time.Second)
	hosts[0].Signal(syscall.SIGCONT)
	time.Sleep(time.Second)
	hosts[1].Signal(syscall.SIGCONT)
	NextPacket[*packets.Puback](phone)
	ConnectWire(t, hosts[0].Addr, &packets.Connect{}).Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

func TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, lock, phone := doorOfThreeHosts(t, expiringLock, 2, &packets.Connect{})
	var cameras []*WireClient
	for range 10 {
		cameras = append(cameras, ConnectWire(t, hosts[2].Addr, &packets.Connect{}))
	}
	hosts[0].Kill()
	hosts[1].Kill()
	for _, camera := range cameras {
		camera.Send(&packets.Publish{Topic: "picture", Payload: make([]byte, 1<<20)})
	}
	time.Sleep(time.Second) // The pictures take all of the host's credit.
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	time.Sleep(6 * time.Second)
	hosts[0].Serve(t)
	hosts[1].Serve(t)
	AwaitWhole(t, hosts)
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

// keepAfterAPause has a reading wait at a paused host. That wait is measured too roughly to sort a history by.
func keepAfterAPause(t *testing.T, program string) {
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "meter.hcl", "mqtt_in \"meter\" {\n topic = \"meter\"\n payload = int\n}\n"+program))
	meter := ConnectWire(t, h.Addr, &packets.Connect{})
	h.Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	meter.Send(&packets.Publish{Topic: "meter", Payload: []byte("1")})
	time.Sleep(3 * time.Second)
	woken := time.Now()
	h.Signal(syscall.SIGCONT)
	Eventually(t, "the reading kept", func() bool { return Fetch[bodyline.Traffic](t, "traffic", "--dir", h.Dir).Components["kept"].In == 1 })
	if early := woken.Sub(Fetch[bodyline.Point](t, "query", "kept", "--dir", h.Dir).Time); early > 2*time.Second {
		t.Fatalf("the reading is dated before it entered, by %v", early)
	}
}

func TestAHistoryDatesAReadingThatWaitedAtItsHostByItsEntry(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	keepAfterAPause(t, `input "other" { type = int }
		merge "both" { from = [meter, other] }
		history "kept" { from = both }`)
}

func TestAHistoryBehindAJoinAndATimerDatesSuchAReadingByItsEntry(t *testing.T) {
	testkit.Long(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux dates what lies unread")
	}
	t.Parallel()
	keepAfterAPause(t, `input "other" { type = int }
		merge "both" { from = [meter, other] }
		delay "later" {
		  from = both
		  for  = "10ms"
		}
		history "kept" { from = later }`)
}

// Each phone is quiet until its turn, which comes between two stalls.
func TestShortStallsDoNotAddUpToExpireAFreshCommand(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", expiringLock))
	lock := ConnectWire(t, h.Addr, Lasting("lock"))
	lock.Subscribe("lock", 0)
	phones := make([]*WireClient, 7)
	for i := range phones {
		phones[i] = ConnectWire(t, h.Addr, &packets.Connect{})
	}
	for i, phone := range phones {
		h.Signal(syscall.SIGSTOP)
		time.Sleep(1100 * time.Millisecond)
		h.Signal(syscall.SIGCONT)
		time.Sleep(100 * time.Millisecond)
		phone.Send(&packets.Publish{Topic: "phone", Payload: fmt.Append(nil, i)})
		time.Sleep(100 * time.Millisecond)
	}
	for i := range phones {
		lock.Expect("lock", fmt.Sprint(i))
	}
}

// The other hosts give the paused one up, so it ends its connections unread when it wakes.
func TestACommandThatIsSentAgainAfterItsHostWasLostKeepsItsAge(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, lock, phone := doorOfThreeHosts(t, expiringLock, 0, Lasting("phone"))
	phone.ShowThatItHears()
	hosts[2].Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	unlock := &packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1}
	phone.Send(unlock)
	time.Sleep(12 * time.Second)
	hosts[2].Kill()
	phone = RepeatAfterABreak(t, hosts[1].Addr, "phone", "phone", "unlock")
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
	// This connection has not carried it before, so it is from the lost one, though it follows a new message.
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("open"), QoS: 1, PacketID: 8, Duplicate: true})
	NextPacket[*packets.Puback](phone)
	phone.ShowThatItHears()
	for _, again := range []bool{false, true} {
		phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("knock"), QoS: 1, PacketID: 9, Duplicate: again})
		lock.Expect("lock", "knock")
	}
}

// See journal/bugs/broker-outage-keeps-old-command.md.
func TestACommandThatIsSentAgainAfterAnOutageOfAllKeepsItsAge(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", expiringLock))
	phone := ConnectWire(t, h.Addr, Lasting("phone"))
	phone.ShowThatItHears()
	h.Kill()
	time.Sleep(8 * time.Second)
	h.Serve(t)
	lock := ConnectWire(t, h.Addr, Lasting("lock"))
	lock.Subscribe("lock", 0)
	Must(t, phone.Conn.Close())
	phone = RepeatAfterABreak(t, h.Addr, "phone", "phone", "unlock")
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

// The first connection stays open and says nothing, as it does when the phone's own link has broken.
func TestACommandThatIsSentAgainAfterItsOwnLinkBrokeKeepsItsAge(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", expiringLock))
	lock := ConnectWire(t, h.Addr, Lasting("lock"))
	ConnectWire(t, h.Addr, Lasting("phone")).ShowThatItHears()
	lock.Subscribe("lock", 0)
	time.Sleep(7 * time.Second)
	phone := RepeatAfterABreak(t, h.Addr, "phone", "phone", "unlock")
	phone.ShowThatItHears()
	time.Sleep(6 * time.Second)
	phone.Send(&packets.Pingreq{})
	NextPacket[*packets.Pingresp](phone)
	RepeatAfterABreak(t, h.Addr, "phone", "phone", "ring") // It was first sent after the ping.
	lock.Expect("lock", "ring")
}

// A proxy loses the command, and later closes its own link in order. The host then has the same bytes at the same
// times as from a quiet phone that closes, and at once sends a fresh command as a repeat.
func TestAnOrderlyCloseDoesNotRenewACommandThatAProxyLost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", expiringLock))
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	defer proxy.Close()
	onward, err := net.Dial("tcp", h.Addr)
	Must(t, err)
	go func() { // It passes on only the CONNECT and the answer to that.
		if inward, err := proxy.Accept(); err == nil {
			defer inward.Close()
			if hello, err := packets.ReadPacket(inward); err == nil {
				_, _ = hello.WriteTo(onward)
				_, _ = io.Copy(inward, onward)
			}
		}
	}()
	lock, phone := ConnectWire(t, h.Addr, Lasting("lock")), ConnectWire(t, proxy.Addr().String(), Lasting("phone"))
	lock.Subscribe("lock", 0)
	unlock := &packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1}
	phone.Send(unlock)
	time.Sleep(8 * time.Second)
	Must(t, onward.Close())
	time.Sleep(100 * time.Millisecond) // The host sees the close before the next connection.
	phone = RepeatAfterABreak(t, h.Addr, "phone", "phone", "unlock")
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}

// The phone's link broke just after its last answer, and its host dies before it has noticed.
func TestACommandThatIsSentAgainAfterItsLinkBrokeAndThenItsHostWasLostKeepsItsAge(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts, lock, phone := doorOfThreeHosts(t, strings.Replace(expiringLock, `"5s"`, `"15s"`, 1), 0, Lasting("phone"))
	phone.ShowThatItHears()
	time.Sleep(20 * time.Second)
	hosts[2].Kill()
	time.Sleep(3 * time.Second) // The leader misses that host meanwhile.
	phone = RepeatAfterABreak(t, hosts[1].Addr, "phone", "phone", "unlock")
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}
