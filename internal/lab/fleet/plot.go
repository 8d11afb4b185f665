package fleet

import (
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// The size of one panel of a plot, and of its axes.
const (
	panelWidth, panelHeight = 900, 260
	axesLeft, axesTop       = 70, 40
	axesWidth, axesHeight   = 620, 170
)

var colours = []string{"#c33", "#e90", "#16b", "#2a7", "#84b", "#777", "#000", "#0bc", "#a60"}

// panel draws on axes that both run from 0 to 1.
type panel struct {
	*strings.Builder
	series int
}

// Plot draws latency through the run, and the distributions of recovery times, as SVG.
func (d *Digest) Plot() string {
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", panelWidth, 2*panelHeight)
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, draw := range []func(*panel){d.plotLatency, d.plotRecovery} {
		fmt.Fprintf(&b, `<g transform="translate(%d %d)">`+"\n", axesLeft, i*panelHeight+axesTop)
		draw(&panel{Builder: &b})
		b.WriteString("</g>\n")
	}
	return b.String() + "</svg>\n"
}

// logScale places microseconds on an axis that runs from 1 ms to 100 s.
func logScale(micros float64) float64 { return min(max((math.Log10(micros)-3)/5, 0), 1) }

var decades = []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s"}

func (d *Digest) plotLatency(p *panel) {
	p.label(0, 1.1, "start", fmt.Sprintf("p99 of the inputs that were delivered: %d Bodies", d.Config.Bodies))
	for i, text := range decades {
		p.level(float64(i)/5, text)
	}
	from, to := d.Phases[calmPhase].From, d.Phases[len(d.Phases)-1].To
	x := func(at time.Duration) float64 { return float64(at-from) / float64(to-from) }
	for i, phase := range d.Phases[calmPhase:] {
		p.path("#ddd", [][2]float64{{x(phase.From), 0}, {x(phase.From), 1}})
		p.label(x(phase.From), -0.1-0.08*float64(i%2), "start", fmt.Sprintf("%s, %v", phase.Name, phase.To-phase.From))
	}
	tracks := maps.Clone(d.Tracks)
	maps.DeleteFunc(tracks, func(class string, _ *track) bool { return strings.HasPrefix(class, majorityUp) })
	tracks[majorityUp] = d.sumOf(isUp)
	for _, class := range slices.Sorted(maps.Keys(tracks)) {
		var points [][2]float64
		for i := range *tracks[class] {
			if b := &(*tracks[class])[i]; b.From >= from && b.Latency.Total() > 0 {
				points = append(points, [2]float64{x(b.From), logScale(b.Latency.Quantile(0.99, b.Latency.Total()))})
			}
		}
		p.draw(class, points)
	}
}

func (d *Digest) plotRecovery(p *panel) {
	p.label(0, 1.1, "start", "Share of Bodies whose outputs have all flowed, by time since the change")
	for percent := 0; percent <= 100; percent += 25 {
		p.level(float64(percent)/100, fmt.Sprint(percent, "%"))
	}
	for i, text := range decades {
		p.path("#ddd", [][2]float64{{float64(i) / 5, 0}, {float64(i) / 5, 1}})
		p.label(float64(i)/5, -0.1, "middle", text)
	}
	for _, row := range d.timed(untilNewValue) {
		s := d.spread(row.figure)
		var points [][2]float64
		for step := 1; step <= 200 && s.Total() > 0; step++ {
			share := float64(step) / 200
			points = append(points, [2]float64{logScale(s.Quantile(share, s.Total())), share})
		}
		p.draw(row.title, points)
	}
}

func (p *panel) level(y float64, text string) {
	p.path("#ddd", [][2]float64{{0, y}, {1, y}})
	p.label(-0.01, y-0.02, "end", text)
}

// draw adds a series, and its entry in the legend.
func (p *panel) draw(name string, points [][2]float64) {
	if len(points) == 0 {
		return
	}
	colour, y := colours[p.series%len(colours)], 1-0.11*float64(p.series)
	p.series++
	p.path(colour, points)
	p.path(colour, [][2]float64{{1.01, y}, {1.03, y}})
	p.label(1.035, y-0.02, "start", name)
}

func (p *panel) path(colour string, points [][2]float64) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.4" points="`, colour)
	for _, point := range points {
		fmt.Fprintf(p, "%.1f,%.1f ", point[0]*axesWidth, (1-point[1])*axesHeight)
	}
	p.WriteString(`"/>` + "\n")
}

func (p *panel) label(x, y float64, anchor, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x*axesWidth, (1-y)*axesHeight, anchor, html.EscapeString(text))
}
