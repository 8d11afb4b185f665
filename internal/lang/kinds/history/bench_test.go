package history_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// thermometers returns a home with 100 that each send once a minute, and a function that sends the next reading.
func thermometers(b *testing.B) (*home, func()) {
	h, random, next := newHome(b, "2026-01-05T12:00:00Z"), rand.New(rand.NewPCG(1, 1)), 0
	h.deploy("Europe/Berlin", "{celsius = float, sensor = string}", "key = value.sensor")
	var names []component.Value
	for n := range 100 {
		names = append(names, component.String(fmt.Sprint("thermometer-", n)))
	}
	return h, func() {
		h.send(component.Record(component.Float(math.Round(2100+15*random.NormFloat64())/100), names[next%100]))
		h.wait(time.Duration(550+random.IntN(101)) * time.Millisecond)
		next++
	}
}

func BenchmarkReading(b *testing.B) {
	h, send := thermometers(b)
	for b.Loop() {
		send()
	}
	b.ReportMetric(float64(h.logged)/float64(b.N), "log-B/op")
}

// BenchmarkQuery times the three parts of a chart of all sensors: finding its points, writing them and reading them.
func BenchmarkQuery(b *testing.B) {
	h, send := thermometers(b)
	for range 357 { // A day's summary is the same work for few readings as for many.
		for range 7 * 100 {
			send()
		}
		h.stepClock(24*time.Hour - 7*time.Minute)
	}
	for range 8 * 1440 * 100 {
		send()
	}
	for _, q := range []history.Query{{Since: "1h"}, {Since: "1d", Step: "15m"}, {Since: "7d", Step: "30m"}, {Since: "7d", Step: "1h"}, {Since: "365d", Step: "1d"}} {
		q.Limit = history.MaxLimit
		name, series := q.Since+"/"+q.Step, api.Series{}
		search, err := q.Parse(h.now, h.instance.Zone)
		h.must(err)
		var points history.Points
		find := func() {
			series.Answer, points, err = search.Run(h.scan)
			h.must(err)
		}
		find()
		var text bytes.Buffer
		h.must(series.WriteJSON(&text, points))
		run := func(part string, f func()) {
			b.Run(name+"/"+part, func(b *testing.B) {
				for b.Loop() {
					f()
				}
			})
		}
		run("find", find)
		run("write", func() { h.must(series.WriteJSON(io.Discard, points)) })
		run("read", func() { h.must(new(api.Series).ReadJSON(bytes.NewReader(text.Bytes()))) })
	}
}
