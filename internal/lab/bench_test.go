package lab

import (
	"context"
	"encoding/xml"
	"io"
	"log"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// toy is a System of known behaviour: it computes each value as it is sent, refuses everything
// for a while after a loss, and may drop a value that it has called saved.
type toy struct {
	outage time.Duration
	drop   int64

	mutex    sync.Mutex
	program  *workload.Program
	receiver func(Delivery)
	backAt   time.Duration
}

func (s *toy) Deploy(_ context.Context, program *workload.Program, checker *history.Checker) (Session, error) {
	s.program = program
	checker.Offers("spare", program.Capabilities()...)
	return s, nil
}

func (s *toy) Servers() []Server                        { return []Server{{Name: "main"}, {Name: "spare"}} }
func (s *toy) Restore(context.Context, ...string) error { return nil }
func (s *toy) Replans(context.Context) (uint64, error)  { return 0, nil }

func (s *toy) Choose(_ context.Context, leader bool) (string, error) {
	return map[bool]string{true: "main", false: "worker"}[leader], nil
}

func (s *toy) Lose(string, Loss) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backAt = Now() + s.outage
	return nil
}

func (s *toy) Receive(_ context.Context, _ string, got func(Delivery)) error {
	s.receiver = got
	return nil
}

func (s *toy) Sender(_ context.Context, _ string, told func(int64, history.Outcome)) (func([]byte), error) {
	route, seq := s.program.Oracle(s.program.Outputs[0]).Routes[0], uint64(0)
	return func(text []byte) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v, _ := workload.ParseValue(text)
		if Now() < s.backAt {
			told(v.N, history.Refused)
			return
		}
		if told(v.N, history.Saved); v.N == s.drop {
			return
		}
		for _, stage := range route.Stages {
			stage.Apply(&v)
		}
		seq++
		s.receiver(Delivery{Seq: seq, Value: v.AppendJSON(nil)})
	}, nil
}

func runToy(t *testing.T, system *toy, losses int, second time.Duration) *Report {
	t.Helper()
	bench := Bench{
		Seed: 1, Shape: workload.Reference, Size: 8, Bodies: 1, Rate: 2000, Tick: time.Millisecond,
		Duration: 300 * time.Millisecond, Losses: losses, Second: second, Kinds: []Loss{Kill}, Log: log.New(io.Discard, "", 0),
	}
	report, err := bench.Run(t.Context(), system)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestBenchMeasuresAKnownOutage(t *testing.T) {
	testkit.Long(t)
	report := runToy(t, &toy{outage: 200 * time.Millisecond}, 1, 0)
	if report.Violations > 0 || report.Steady.Inputs == 0 || report.Steady.Missing > 0 {
		t.Fatalf("got\n%v", report)
	}
	if trial := report.Losses[0].Trials[0]; trial.Recovery < 200 || trial.Recovery == Never || trial.Missing != report.Refused {
		t.Errorf("got %+v, with %d refused", trial, report.Refused)
	}
	var plot struct {
		Paths []struct{} `xml:"g>path"`
	}
	if err := xml.Unmarshal([]byte(report.Plot()), &plot); err != nil || len(plot.Paths) == 0 {
		t.Errorf("the plot has %d lines: %v", len(plot.Paths), err)
	}
}

func TestASecondLossCountsFromTheFirst(t *testing.T) {
	testkit.Long(t)
	trial := runToy(t, &toy{outage: 200 * time.Millisecond}, 1, 150*time.Millisecond).Losses[0].Trials[0]
	if trial.Server != "main and worker" || trial.Recovery < 350 || trial.Recovery == Never {
		t.Errorf("got %+v", trial)
	}
}

func TestBenchNoticesADroppedValue(t *testing.T) {
	if report := runToy(t, &toy{drop: 3}, 0, 0); report.Violations == 0 || report.First[0].Rule != history.Missing {
		t.Errorf("got\n%v", report)
	}
}

// BenchmarkLoad offers 500,000 inputs a second to the toy's one path, so one goroutine generates,
// computes and checks them all.
func BenchmarkLoad(b *testing.B) {
	bench := Bench{
		Seed: 1, Shape: workload.Reference, Size: 8, Bodies: 1, Rate: 500_000, Tick: DefaultTick,
		Duration: 2 * time.Second, Log: log.New(io.Discard, "", 0),
	}
	for b.Loop() {
		report, err := bench.Run(b.Context(), &toy{})
		if err != nil || report.Violations > 0 {
			b.Fatal(report, err)
		}
		b.ReportMetric(float64(report.Steady.Inputs)/report.Steady.Cost.Seconds, "inputs/s")
		b.ReportMetric(report.Steady.ClientMicros, "cpu-µs/input")
	}
}
