package town

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strconv"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// MaxStreet is the most hosts that can share a process under common limits on open files.
const MaxStreet = 125

// ServeStreet runs so many hosts in this process, each with its own folder, key, port and store, until ctx ends.
// Each line of profiles names the file for its CPU profile from then on.
func ServeStreet(ctx context.Context, dir string, count int, profiles io.Reader, ready io.Writer) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	for i := range count {
		if _, err := bodyline.StartHost(bodyline.HostOptions{Dir: house(dir, i), Listen: "127.0.0.1:0", Logger: logger.With("house", i)}); err != nil {
			return err
		}
	}
	fmt.Fprintln(ready)
	go func() {
		for lines := bufio.NewScanner(profiles); lines.Scan(); {
			pprof.StopCPUProfile()
			file, err := os.Create(lines.Text())
			if err = errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
				logger.Error("cannot take a CPU profile", "error", err)
			}
		}
	}()
	<-ctx.Done()
	return nil
}

func house(street string, number int) string { return filepath.Join(street, strconv.Itoa(number)) }

// row has one host of each home, in as many streets as that takes.
type row struct {
	dirs    []string
	streets []*exec.Cmd
	// profiles has the input of each street.
	profiles []io.Writer
	logs     []string
}

// extend adds hosts, whose processes are so much nicer than this one.
func (r *row) extend(o *Options, dir string, homes, niceness int, conditions hosts.Conditions) error {
	streets, dirs := (homes+o.Street-1)/o.Street, make([]string, homes)
	var ready []io.Reader
	for first := range streets {
		street, count := fmt.Sprint(dir, len(r.streets)), 0
		for home := first; home < homes; home, count = home+streets, count+1 {
			dirs[home] = house(street, count)
		}
		conditions.MarkerDir = street + ".memory"
		if err := lab.WriteConditions(street, conditions); err != nil {
			return err
		}
		output, err := r.start(street, exec.Command("nice", "-n", strconv.Itoa(niceness), o.Lab, "street", "--dir", street, "--hosts", strconv.Itoa(count)))
		if err != nil {
			return fmt.Errorf("starting the hosts in %s: %w", street, err)
		}
		ready = append(ready, output)
	}
	for i, output := range ready {
		if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
			return fmt.Errorf("waiting for the hosts in %s: %w", filepath.Dir(dirs[i]), err)
		}
	}
	r.dirs = append(r.dirs, dirs...)
	return nil
}

// start returns the output on which a street says that its hosts run.
func (r *row) start(street string, cmd *exec.Cmd) (ready io.Reader, err error) {
	log, err := os.Create(street + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	r.logs = append(r.logs, log.Name())
	// Threads that wake each other would take a third of the homes' CPU.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300", "BODYLINE_MEMBERS_AT=any", "BODYLINE_CONDITIONS="+lab.ConditionsFile(street))
	cmd.Stderr, cmd.SysProcAttr = log, lab.Child()
	profiles, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	ready, err = cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		return nil, err
	}
	r.streets, r.profiles = append(r.streets, cmd), append(r.profiles, profiles)
	return ready, nil
}

// profile has each street begin a new profile, in a file whose name starts with prefix.
func (r *row) profile(prefix string) {
	for i, street := range r.profiles {
		fmt.Fprintf(street, "%s%d.pprof\n", prefix, i)
	}
}

// plans counts those that its hosts have made so far.
func (r *row) plans() (count int) {
	for _, log := range r.logs {
		text, _ := os.ReadFile(log) // It was made a moment ago.
		count += bytes.Count(text, []byte(`msg="new plan"`))
	}
	return count
}

func (r *row) kill() {
	for _, street := range r.streets {
		_ = street.Process.Kill()
	}
	for _, street := range r.streets {
		_ = street.Wait()
	}
	r.streets, r.profiles = nil, nil
}
