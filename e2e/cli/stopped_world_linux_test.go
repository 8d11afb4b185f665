package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// embeddedVariable names the folder of a host that the process embeds, in place of being the command.
const stopsVariable, embeddedVariable = "BODYLINE_TEST_STOPS", "BODYLINE_TEST_EMBEDDED"

func init() {
	if dir := os.Getenv(embeddedVariable); dir != "" {
		_, _ = bodyline.StartHost(bodyline.HostOptions{Dir: dir})
		go stopTheWorldAsCallsBegin()
		select {}
	}
	if os.Getenv(stopsVariable) != "" {
		go stopTheWorldAsCallsBegin()
	}
}

// stopTheWorldAsCallsBegin has a goroutine repeat a system call that blocks only while the world is being stopped.
// On one core, about one stop in a thousand finds it at the instruction where the runtime misses it. It sets no timer.
func stopTheWorldAsCallsBegin() {
	const futexWait, futexWake = 0, 1
	stopping := new(atomic.Uint32)
	futex := func(op uintptr) {
		_, _, _ = syscall.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(stopping)), op, 1, 0, 0, 0)
	}
	go func() {
		for {
			futex(futexWait)
		}
	}()
	var stats runtime.MemStats
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 200_000}, nil)
		stopping.Store(1)
		runtime.ReadMemStats(&stats)
		stopping.Store(0)
		futex(futexWake)
	}
	fmt.Println("every stop ended")
	os.Exit(0)
}

// The command waits for its program, and so has as few timers of its own as a host that is starting.
func TestACommandOutlastsAStopOfTheWorldThatMissesASystemCall(t *testing.T) {
	testkit.Long(t)
	outlastStops(t, "")
}

// The host gets no further than its folder, and so has yet to set any other timer.
func TestAnEmbeddedHostOutlastsAStopOfTheWorldThatMissesASystemCall(t *testing.T) {
	testkit.Long(t)
	notAFolder := filepath.Join(t.TempDir(), "file")
	Must(t, os.WriteFile(notAFolder, nil, 0o600))
	outlastStops(t, notAFolder)
}

func outlastStops(t *testing.T, embedded string) {
	t.Parallel()
	var allowed unix.CPUSet
	Must(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	d := NewDevice(t, "pi", "taskset", "-c", strconv.Itoa(core), "env", "GOMAXPROCS=3", stopsVariable+"=1", embeddedVariable+"="+embedded)
	Start(t, "check", "/dev/stdin", "--dir", d.Dir).LineWith("every stop ended")
}
