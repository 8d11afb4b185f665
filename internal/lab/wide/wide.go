// Package wide times each everyday way of using a Body, and checks every answer. It speaks only
// the command line, HTTP and MQTT, so it can time the trees of several versions side by side.
package wide

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

//go:embed testdata/goclient.go
var goClient []byte

// Options say what to time.
type Options struct {
	// Trees are folders with Bodyline's source. Their runs alternate, Repeats times.
	Trees   []string
	Repeats int
	// Factor multiplies the amount of data, and Only picks the groups whose names it lists.
	Factor float64
	Only   []string
	// Dir is an empty folder.
	Dir string
	Log *log.Logger
}

// figure is what one job took, and what the hosts used meanwhile.
type figure struct {
	job  string
	took time.Duration
	lab.Usage
}

// Run prints every run's time for each job and tree, and the medians of what the hosts used.
func Run(ctx context.Context, o Options, out io.Writer) error {
	for i, tree := range o.Trees {
		if err := build(ctx, tree, filepath.Join(o.Dir, fmt.Sprint(i))); err != nil {
			return err
		}
	}
	figures := make([][]figure, len(o.Trees))
	for repeat := range o.Repeats {
		for i, tree := range o.Trees {
			o.Log.Printf("run %d of %s", repeat+1, tree)
			r := &run{Options: o, ctx: ctx, programs: filepath.Join(o.Dir, fmt.Sprint(i))}
			r.cluster = &hosts.Cluster{Binary: filepath.Join(r.programs, "bodyline"), Dir: filepath.Join(r.programs, "hosts")}
			r.play()
			if r.cluster.Close(); r.err != nil {
				return fmt.Errorf("%s: %w", tree, r.err)
			}
			if err := os.RemoveAll(r.cluster.Dir); err != nil {
				return err
			}
			figures[i] = append(figures[i], r.figures...)
		}
	}
	return tabulate(out, o.Trees, figures, len(figures[0])/o.Repeats)
}

func build(ctx context.Context, tree, into string) error {
	source := into + "-goclient.go"
	if err := os.WriteFile(source, goClient, 0o600); err != nil {
		return err
	}
	for name, from := range map[string]string{"bodyline": "./cmd/bodyline", "goclient": source} {
		cmd := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", filepath.Join(into, name), from)
		cmd.Dir, cmd.Env = tree, append(os.Environ(), "CGO_ENABLED=0")
		if text, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("building %s in %s: %w: %s", name, tree, err, text)
		}
	}
	return nil
}

func tabulate(out io.Writer, trees []string, figures [][]figure, jobs int) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "job")
	for _, tree := range trees {
		fmt.Fprintf(table, "\tms, %s\thosts' CPU ms\tMiB written", tree)
	}
	for job := range jobs {
		fmt.Fprintf(table, "\n%s", figures[0][job].job)
		for _, all := range figures {
			var times []string
			var cpu, written []int64
			for i := job; i < len(all); i += jobs {
				times = append(times, fmt.Sprint(all[i].took.Milliseconds()))
				cpu, written = append(cpu, all[i].CPU.Milliseconds()), append(written, all[i].Written)
			}
			fmt.Fprintf(table, "\t%s\t%d\t%.1f", strings.Join(times, " "), median(cpu), float64(median(written))/(1<<20))
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func median(numbers []int64) int64 { return slices.Sorted(slices.Values(numbers))[len(numbers)/2] }

// run is one pass over the jobs. After its first error, every job is skipped.
type run struct {
	Options
	ctx      context.Context
	programs string
	cluster  *hosts.Cluster
	figures  []figure
	err      error
}

// jobLimit ends a job that waits for an answer that never comes.
const jobLimit = 2 * time.Minute

// untimed does work that only prepares a job.
func (r *run) untimed(name string, work func(context.Context) error) {
	if r.err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, jobLimit)
	defer cancel()
	if err := work(ctx); err != nil {
		r.err = fmt.Errorf("%s: %w", name, err)
	}
}

func (r *run) time(job string, work func(context.Context) error) {
	before := map[int]lab.Usage{}
	for _, h := range r.cluster.Hosts() {
		before[h.Pid()] = lab.UsageOf(h.Pid())
	}
	began := time.Now()
	r.untimed(job, work)
	f := figure{job: job, took: time.Since(began)}
	for _, h := range r.cluster.Hosts() {
		after := lab.UsageOf(h.Pid())
		f.CPU += after.CPU - before[h.Pid()].CPU
		f.Written += after.Written - before[h.Pid()].Written
	}
	r.figures = append(r.figures, f)
}
