package history_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// journal/bugs/history-reader-panic.md
func TestAPanicInASearchReachesItsCaller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	h := newHome(t, "2026-01-05T12:00:00Z")
	h.deploy("UTC", "string", "key = value")
	for n := range 8 {
		h.send(component.String(fmt.Sprint("room", n)))
	}
	search, err := history.Query{}.Parse(h.now, time.UTC)
	h.must(err)
	defer func() {
		if recover() == nil {
			t.Error("the last key was not read")
		}
	}()
	_, _, _ = search.Run(func(from, to string, visit func(string, []byte) bool) error {
		if strings.Contains(from, "room7") {
			panic("a fault of the store")
		}
		return h.scan(from, to, visit)
	})
}

// journal/bugs/history-answers-look-whole.md
func TestNoStepIsGivenInPartAfterTheClockIsSetBack(t *testing.T) {
	for _, back := range []time.Duration{10 * time.Minute, 20 * time.Hour, 3650 * day} {
		h, random := newHome(t, "2036-01-05T12:00:00Z"), rand.New(rand.NewPCG(1, 0))
		h.deploy("UTC", "float", `quota = "64KiB"`)
		send := func(count int) {
			for range count {
				h.send(component.Float(random.Float64()))
				h.wait(time.Millisecond)
			}
		}
		// The step of the first values must be whole, or else be left out with a word.
		check := func(when string, sent int64) (got history.Answer) {
			got, whole := h.query(history.Query{Step: "5m"}), false
			for _, p := range got.Points {
				if p.Time.Format(time.DateTime) == "2036-01-05 12:00:00" {
					if whole = p.Count == sent; !whole {
						t.Errorf("%v back, %s: the step counts %d of %d", back, when, p.Count, sent)
					}
				}
			}
			if !whole && got.KeptSince.IsZero() {
				t.Errorf("%v back, %s: the answer does not say that values are gone", back, when)
			}
			return got
		}
		for _, sent := range []int{20_000, 2000} { // The second fits the quota until after the correction.
			*h = *newHome(t, "2036-01-05T12:00:00Z")
			h.deploy("UTC", "float", `quota = "64KiB"`)
			send(sent)
			h.stepClock(-back)
			check("at once", int64(sent))
			for n := int64(100); n <= 1500; n += 100 {
				send(100)
				got := check(fmt.Sprint("after ", n), int64(sent))
				if back > 2*day && (len(got.Points) == 0 || got.Points[0].Count != n) {
					t.Fatalf("the %d values since the correction give %+v", n, got)
				}
			}
		}
	}
}

func TestCSVKeepsTheValueOfARecord(t *testing.T) {
	var out strings.Builder
	if err := history.WriteCSV(&out, history.Listed([]history.Point{{Value: []byte(`{"note":"a;-b;=c"}`)}})); err != nil {
		t.Fatal(err)
	}
	var got struct{ Note string }
	cells, err := csv.NewReader(strings.NewReader(out.String())).Read()
	if err != nil || json.Unmarshal([]byte(cells[2]), &got) != nil || got.Note != "a;-b;=c" || strings.Contains(out.String(), ";=") {
		t.Errorf("%s%v", &out, err)
	}
}
