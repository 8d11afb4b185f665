package spawn

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/warden"
)

const (
	meterEvery = 50 * time.Millisecond
	// descriptorBytes stands for the kernel's buffer of a pipe or socket, which no process's size shows.
	descriptorBytes = 256 << 10
	// fileBytes is generous for an open plain file, and so bounds how many of them one look examines.
	fileBytes = 16 << 10
	// Commands leave 1/freeShare of a disk free, and at most mostFree.
	freeShare = 10
	mostFree  = 1 << 30
)

// meters has a meter for each Body of each host in this process, while it has confined commands.
var meters = struct {
	sync.Mutex
	of map[account]map[*wardenTether]Command
}{of: map[account]map[*wardenTether]Command{}}

type account struct{ host, body string }

// meter counts a confined command, with all that it starts, against its Body until the warden has gone.
// The kernel would do that for a control group, but an ordinary user has none to divide.
func meter(t *wardenTether, c Command) {
	meters.Lock()
	defer meters.Unlock()
	key := account{c.Confinement.Host, c.Confinement.Body}
	if meters.of[key] == nil {
		meters.of[key] = map[*wardenTether]Command{}
		go key.watch()
	}
	meters.of[key][t] = Command{Confinement: c.Confinement, scratch: c.scratch}
}

// running returns the account's commands, and closes it if there are none.
func (a account) running() map[*wardenTether]Command {
	meters.Lock()
	defer meters.Unlock()
	commands := meters.of[a]
	if maps.DeleteFunc(commands, func(t *wardenTether, _ Command) bool { return t.hasGone() }); len(commands) == 0 {
		delete(meters.of, a)
	}
	return maps.Clone(commands)
}

func (a account) watch() {
	// A child that has yet to start its program shows its parent's memory again, so one look is not enough.
	wasOver := false
	for {
		time.Sleep(meterEvery)
		commands := a.running()
		if len(commands) == 0 {
			return
		}
		for t, c := range commands {
			if err := c.Confinement.checkRoom(); err != nil {
				t.stop(err.Error())
			}
		}
		all, total := measureAll(commands, 0)
		if len(all) == 0 {
			continue
		}
		share := commands[largestOf(all)].Confinement.memory()
		if total.bytes > share && total.tasks <= warden.MostTasks {
			all, total = measureAll(commands, share)
		}
		over := total.bytes > share
		if over && wasOver {
			largestOf(all).stop(fmt.Sprintf("the Body's commands took more than the %d MiB that this host allows them, which `bodyline allow memory` sets", share>>20))
		} else if total.tasks > warden.MostTasks {
			slices.MaxFunc(all, func(a, b use) int { return a.tasks - b.tasks }).by.
				stop(fmt.Sprintf("the Body's commands had more than %d processes and threads", warden.MostTasks))
		}
		wasOver = over
	}
}

// use is what a command takes, together with its warden.
type use struct {
	by    *wardenTether
	bytes int64
	tasks int
}

func largestOf(all []use) *wardenTether {
	return slices.MaxFunc(all, func(a, b use) int { return cmp.Compare(a.bytes, b.bytes) }).by
}

// measureAll leaves out the commands that are being stopped.
func measureAll(commands map[*wardenTether]Command, closeUpTo int64) (all []use, total use) {
	for t, c := range commands {
		if t.overrun.Load() == nil {
			u := measure(t, c, closeUpTo)
			all, total.bytes, total.tasks = append(all, u), total.bytes+u.bytes, total.tasks+u.tasks
		}
	}
	return all, total
}

// measure looks closely until it has found closeUpTo bytes. It ignores errors, since processes end while it looks.
func measure(t *wardenTether, c Command, closeUpTo int64) use {
	u := use{by: t}
	var scratch int64
	for family := []string{strconv.Itoa(t.warden)}; len(family) > 0; family = family[1:] {
		isWarden := u.tasks == 0
		threads, _ := os.ReadDir("/proc/" + family[0] + "/task")
		counted := false
		for _, thread := range threads {
			path := "/proc/" + family[0] + "/task/" + thread.Name()
			children, _ := os.ReadFile(path + "/children")
			family = append(family, strings.Fields(string(children))...)
			if u.tasks++; counted { // Threads share their memory, but one that has ended shows none.
				continue
			}
			stored := storedBytes(path+"/root"+c.scratch, c.Confinement.scratchBytes())
			bytes := heldBytes(path, closeUpTo-u.bytes)
			if counted = bytes > 0; counted && !isWarden {
				scratch = stored
			}
			u.bytes += bytes
		}
	}
	u.bytes += scratch
	return u
}

// storedBytes is what a temporary folder holds. One that a process hides counts as full.
func storedBytes(folder string, size int64) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(folder, &disk) != nil {
		return size
	}
	return min(int64(disk.Blocks-disk.Bfree)*int64(disk.Bsize), size) //nolint:unconvert // It has 32 bits on ARM.
}

// heldBytes is the memory of a thread's process that the kernel cannot take back.
// A quick look is too high: it counts pages again in each fork, and takes every descriptor for a pipe.
// A close one has the kernel walk the pages, and keeps the quick figure for whatever the process hides.
func heldBytes(thread string, closeUpTo int64) int64 {
	status := sizesIn(thread + "/status")
	own, apart := status["RssAnon"]+status["VmSwap"], status["VmPTE"]+status["HugetlbPages"]
	if own+apart == 0 {
		return 0
	}
	var open, files int64
	if descriptors, err := os.Stat(thread + "/fd"); err == nil {
		open = descriptors.Size()
	}
	if closeUpTo > 0 {
		if parts := sizesIn(thread + "/smaps_rollup"); parts["Pss_Anon"] > 0 {
			own = parts["Pss_Anon"] + parts["SwapPss"]
		}
		if open*fileBytes < closeUpTo {
			files = min(plainFiles(thread+"/fd/"), open)
		}
	}
	return own + apart + files*fileBytes + (open-files)*descriptorBytes
}

// sizesIn returns the sizes that a file of /proc lists, in bytes.
func sizesIn(path string) map[string]int64 {
	sizes := map[string]int64{}
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) == 3 && words[2] == "kB" {
			kib, _ := strconv.ParseInt(words[1], 10, 64)
			sizes[strings.TrimSuffix(words[0], ":")] = kib << 10
		}
	}
	return sizes
}

func plainFiles(descriptors string) (n int64) {
	entries, _ := os.ReadDir(descriptors)
	for _, entry := range entries {
		if file, err := os.Stat(descriptors + entry.Name()); err == nil && file.Mode().IsRegular() {
			n++
		}
	}
	return n
}

// checkRoom fails if a disk to which the command may write is nearly full.
func (c *Confinement) checkRoom() error {
	for _, path := range c.stores() {
		var disk unix.Statfs_t
		if unix.Statfs(path, &disk) != nil || disk.Flags&unix.ST_RDONLY != 0 {
			continue
		}
		block := uint64(disk.Bsize)
		if least := min(disk.Blocks*block/freeShare, mostFree); disk.Bavail*block < least {
			return fmt.Errorf("the disk of %s has less than the %d MiB free that a confined command must leave", path, least>>20)
		}
		if disk.Ffree < min(disk.Files/freeShare, mostFree>>14) {
			return fmt.Errorf("the disk of %s has room for too few more files", path)
		}
	}
	return nil
}
