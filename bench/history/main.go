// Command history measures a history block on three host processes: the size of a year of minute
// readings from 100 sensors, the time that its charts take, and what both do to live values.
package main

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

const source = `
zone = "Europe/Berlin"
input "plain" { type = { sensor = string, celsius = float } }
input "kept" { type = { sensor = string, celsius = float } }
input "minutes" { type = { sensor = string, celsius = float } }
output "live" { from = [plain, kept] }
backdated "year" {
  from = [kept, minutes]
  key  = value.sensor
}
`

func main() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") { // The hosts run this binary too.
		bodyline.Main(backdated)
	}
	days := flag.Int("days", 365, "how many days of readings to store")
	thinning := flag.Int("thin", 20, "minutes between the readings that are too old to be kept as values; 1 gives the true size")
	rounding := flag.String("readings", rounded, "rounded to hundredths, as devices send them, or "+exact)
	rounds := flag.Int("rounds", 5, "how often to measure live values in each way")
	viewed := flag.String("view", "", "only draw the charts that standard input asks for, from the host with this folder")
	if flag.Parse(); *viewed != "" {
		log.Fatal(view(*viewed))
	}
	if err := run(context.Background(), minutesOf(*days, max(*thinning, 1)), *rounding, *rounds); err != nil {
		log.Fatal(err)
	}
}

// trial is the hosts, and a client of the first, which leads.
type trial struct {
	*hosts.Cluster
	client *bodyline.Client
}

func run(ctx context.Context, minutes []float64, rounding string, rounds int) (err error) {
	t := trial{Cluster: &hosts.Cluster{}}
	if t.Binary, err = os.Executable(); err != nil {
		return err
	}
	if t.Dir, err = os.MkdirTemp("", "history"); err != nil {
		return err
	}
	defer os.RemoveAll(t.Dir)
	defer t.Close()
	for range 3 {
		if _, err := t.NewHost("", "storage"); err != nil {
			return err
		}
	}
	body, err := t.Found(ctx, t.Hosts(), nil)
	if err != nil {
		return err
	}
	if err := body.Deploy(ctx, source); err != nil {
		return err
	}
	t.client = body.Client()
	if err := t.fill(ctx, minutes, rounding); err != nil {
		return err
	}
	if err := t.timeCharts(ctx, "a holder", t.client); err != nil {
		return err
	}
	if err := t.compareLive(ctx, rounds); err != nil {
		return err
	}
	first := t.Hosts()[0]
	fmt.Printf("the first host has %d MiB of files, and has had %d MiB of memory\n", sizeOf(first.Data())>>20, lab.UsageOf(first.Pid()).PeakResident>>20)
	phone, err := t.NewHost("phone", "display")
	if err == nil {
		err = body.Admit(ctx, phone)
	}
	if err != nil {
		return err
	}
	return t.timeCharts(ctx, "a member without a copy", body.Member("phone").Client)
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // Files come and go meanwhile.
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// charts start with those of one sensor.
var charts = []bodyline.Query{
	{Since: "1d", Key: new(sensorName(7))},
	{Since: "7d", Step: "15m", Key: new(sensorName(20))},
	{Since: "30d", Step: "30m", Key: new(sensorName(41))},
	{Since: "365d", Step: "1h", Key: new(sensorName(63))},
	{Since: "365d", Step: "1d", Key: new(sensorName(88))},
	{Since: "2h", End: "1h"},
	{Since: "1d", Step: "15m"},
	{Since: "7d", Step: "30m"},
	{Since: "7d", Step: "1h"},
	{Since: "30d", Step: "90m"},
	{Since: "365d", Step: "7d"},
	{Since: "365d", Step: "1d"},
}

func chart(ctx context.Context, client *bodyline.Client, q bodyline.Query) (points int, err error) {
	q.History, q.Limit = "year", 50_000
	series, err := client.Query(ctx, q)
	if err != nil {
		return 0, err
	} else if series.More || len(series.Points) == 0 {
		return 0, fmt.Errorf("%+v gave %d points, which is no whole chart", q, len(series.Points))
	}
	return len(series.Points), nil
}

func (t trial) timeCharts(ctx context.Context, where string, client *bodyline.Client) error {
	fmt.Println("charts from", where)
	for _, q := range charts {
		var times []time.Duration
		var points int
		for range 11 {
			began := time.Now()
			n, err := chart(ctx, client, q)
			if err != nil {
				return err
			}
			points, times = n, append(times, time.Since(began).Round(100*time.Microsecond))
		}
		slices.Sort(times)
		fmt.Printf("  %4s by %-3s all sensors %-5v %6d points: median %v, worst %v\n", q.Since, q.Step, q.Key == nil, points, times[5], times[10])
	}
	return nil
}
