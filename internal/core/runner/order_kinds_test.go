package runner

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// This file has the blocks that TestRunsGiveWhatTheTestCommandDoes must run or compare in a way of their own.
var (
	// keepingBlocks are also compared by what they keep.
	keepingBlocks = []string{
		`history "NAME_" {; from = [ONE, TWO]; key = value % 3; }; merge "NAME" { from = [TWO, ONE] }`,
		`fold "NAME_forgets" {; from = [ONE, TWO]; key = value % 3; start = SALT; next = (state * 17 + value) % 331; emit = 3 * state + value % 3; forget = state % 4 == 0; };
		 output "NAME_forgets_out" { from = NAME_forgets }; merge "NAME" { from = NAME_forgets }`,
		`script "NAME" {; from = ONE; key = value % 3; start = { n = SALT, at = null }; next = { n = (state.n + value) % 1009, at = now + WAIT };
		 deadline = state.at; timeout = { n = 0, at = null }; send = [previous.n]; forget = state.n % 4 == 0; }`,
	}
	// followingClocks see the present, so the runners must keep up with the time.
	followingClocks = []string{
		span + `interval "NAME_" { every = NAME_v }; map "NAME" {; from = NAME_; to = unix(value) % 1009; }`,
		second + `schedule "NAME_" { at = NAME_v }; map "NAME" {; from = NAME_; to = unix(value) % 1009; }`,
		second + `during "NAME_" {; start = NAME_v; end = "12:01:10"; }; map "NAME" {; from = NAME_; to = value ? 1 : 2; }`,
		second + `during "NAME" {; from = ONE; start = NAME_v; end = "12:01:10"; }`,
	}
	workerBlock = `worker "NAME" {; from = [ONE, TWO]; key = value % 3; state = int; type = int; timeout = "1m"; command = ["sh", "-c", ` + strconv.Quote(`
		exec >&3
		echo '{"ready":true}'
		while IFS=',:}' read -r _ id _ _ _ _ _ value _ state _
		do
			n=$(( (SALT + state * 17 + value) % 1009 ))
			case $n in
			*0) echo "{\"id\":$id,\"error\":\"division by zero\"}" && continue
			esac
			test $((n % 4)) = 0 && state=null || state=$n
			echo "{\"id\":$id,\"emit\":[$n],\"state\":$state}"
		done`) + `]; }`
)

// second is a variable NAME_v with a time in the run's first minute.
const second = `map "NAME_m" {; from = TWO; to = "12:00:${10 + value % 50}"; }; variable "NAME_v" {; from = NAME_m; start = "12:00:05"; };`

// keepWorkers runs the processes of any workers until the test ends.
func (w *world) keepWorkers(instances []component.Instance) {
	var staying sync.WaitGroup
	w.Cleanup(staying.Wait)
	for c := range instances {
		if worker := resident.Of(&instances[c]); worker != nil {
			instances[c].Apart = true
			staying.Go(func() {
				if err := worker.Stay(w.Context(), trial.Desk("worker")); w.Context().Err() == nil {
					w.Error(err)
				}
			})
		}
	}
}

// queriesOf returns the steps that expect what a history has saved, and its summaries.
func (w *world) queriesOf(c int) (steps string) {
	for _, step := range []string{"", "1h"} {
		search, err := history.Query{Step: step, Limit: history.MaxLimit}.Parse(time.Unix(0, w.now), time.UTC)
		w.must(err)
		answer, points, err := search.Run(func(from, to string, visit func(string, []byte) bool) error {
			for _, pair := range w.saved.AllState(c) {
				if _, data := handover.Unmark(pair.Value); string(pair.Key) >= from && string(pair.Key) < to && !visit(string(pair.Key), data) {
					break
				}
			}
			return nil
		})
		answer.Points = points.List()
		w.must(err)
		steps += fmt.Sprintf("query %q {\nstep = %q\npoints = %s\n}\n", w.saved.Graph.Components[c].Name, step, wire.MustJSON(answer.Points))
	}
	return steps
}

// checkForgotten compares the keys that a fold has saved with those that its last values say it should have.
func (w *world) checkForgotten(c int) {
	name, want := w.saved.Graph.Components[c].Name, map[string]bool{}
	for text := range strings.FieldsSeq(w.printed(name + "_out")) {
		n, err := strconv.Atoi(text)
		w.must(err)
		want[strconv.Itoa(n%3)] = n/3%4 != 0
	}
	maps.DeleteFunc(want, func(_ string, stays bool) bool { return !stays })
	var got []string
	for _, pair := range w.saved.AllState(c) {
		got = append(got, string(pair.Key))
	}
	if !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		w.Errorf("%s has the keys %q, not those of %v", name, got, want)
	}
}
