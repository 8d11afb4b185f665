package main

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-outage-keeps-old-command.md
func TestACommandsWaitForALeaderCountsTowardsItsExpiry(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	succeed(t, "deploy", "--dir", hosts[0].dir, write(t, "door.hcl", expiringLock))
	awaitWhole(t, hosts)
	lock, phone := connectWire(t, hosts[2].addr, lasting("lock")), connectWire(t, hosts[2].addr, &packets.Connect{})
	lock.subscribe("lock", 0)
	hosts[0].signal(syscall.SIGSTOP)
	hosts[1].signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second) // If the third host led, it has resigned by now.
	phone.send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	must(t, phone.conn.Close())
	time.Sleep(6 * time.Second)
	hosts[0].signal(syscall.SIGCONT)
	hosts[1].signal(syscall.SIGCONT)
	connectWire(t, hosts[2].addr, &packets.Connect{}).publish("phone", "ring", false)
	lock.expect("lock", "ring")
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

// unlockAtAPausedHost has a command wait past its expiry. The phone sends these packets just before the host wakes.
func unlockAtAPausedHost(t *testing.T, later ...packets.Packet) {
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "door.hcl", expiringLock))
	lock, phone := connectWire(t, h.addr, lasting("lock")), connectWire(t, h.addr, &packets.Connect{})
	lock.subscribe("lock", 0)
	h.signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	phone.send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1})
	time.Sleep(6 * time.Second)
	for _, packet := range later {
		phone.send(packet)
	}
	h.signal(syscall.SIGCONT)
	nextPacket[*packets.Puback](phone)
	phone.publish("phone", "ring", false)
	lock.expect("lock", "ring")
}

func TestACommandsWaitAtAPausedHostCountsTowardsItsExpiry(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux dates a connection's last byte")
	}
	unlockAtAPausedHost(t)
}

func TestALaterPacketDoesNotMakeAnUnreadCommandNew(t *testing.T) {
	if t.Parallel(); !known.Bug(t, `got "unlock"`) {
		unlockAtAPausedHost(t, &packets.Publish{Topic: "battery"})
	}
}

func TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	succeed(t, "deploy", "--dir", hosts[0].dir, write(t, "door.hcl", expiringLock))
	awaitWhole(t, hosts)
	lock, phone := connectWire(t, hosts[2].addr, lasting("lock")), connectWire(t, hosts[2].addr, &packets.Connect{})
	lock.subscribe("lock", 0)
	var cameras []*wireClient
	for range 10 {
		cameras = append(cameras, connectWire(t, hosts[2].addr, &packets.Connect{}))
	}
	hosts[0].kill()
	hosts[1].kill()
	for _, camera := range cameras {
		camera.send(&packets.Publish{Topic: "picture", Payload: make([]byte, 1<<20)})
	}
	time.Sleep(time.Second) // The pictures take all of the host's credit.
	phone.send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	time.Sleep(6 * time.Second)
	hosts[0].serve(t)
	hosts[1].serve(t)
	awaitWhole(t, hosts)
	phone.publish("phone", "ring", false)
	lock.expect("lock", "ring")
}

// keepAfterAPause has a reading wait at a paused host. That wait is measured too roughly to sort a history by.
func keepAfterAPause(t *testing.T, program string) {
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "meter.hcl", "mqtt_in \"meter\" {\n topic = \"meter\"\n payload = int\n}\n"+program))
	meter := connectWire(t, h.addr, &packets.Connect{})
	h.signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	meter.send(&packets.Publish{Topic: "meter", Payload: []byte("1")})
	time.Sleep(3 * time.Second)
	woken := time.Now()
	h.signal(syscall.SIGCONT)
	eventually(t, "the reading kept", func() bool { return fetch[bodyline.Traffic](t, "traffic", "--dir", h.dir).Components["kept"].In == 1 })
	if early := woken.Sub(fetch[bodyline.Point](t, "query", "kept", "--dir", h.dir).Time); early > 2*time.Second {
		t.Fatalf("the reading is dated before it entered, by %v", early)
	}
}

func TestAHistoryDatesAReadingThatWaitedAtItsHostByItsEntry(t *testing.T) {
	t.Parallel()
	keepAfterAPause(t, `input "other" { type = int }
		merge "both" { from = [meter, other] }
		history "kept" { from = both }`)
}

func TestAHistoryBehindAJoinAndATimerDatesSuchAReadingByItsEntry(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux dates what lies unread")
	}
	if t.Parallel(); known.Bug(t, "dated before it entered") {
		return
	}
	keepAfterAPause(t, `input "other" { type = int }
		merge "both" { from = [meter, other] }
		delay "later" {
		  from = both
		  for  = "10ms"
		}
		history "kept" { from = later }`)
}
