package lab

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The size of one panel of a plot, and of the margins around its axes.
const (
	panelWidth, panelHeight = 760, 220
	marginSide, marginTop   = 80, 40
	axesWidth               = panelWidth - marginSide - 30
	axesHeight              = panelHeight - marginTop - 45
	decades                 = 5 // from 0.1 ms to 10 s
)

// Plot draws latency through a loss as SVG, with a panel for each kind. Each shows the loss of
// the leader whose recovery was the median.
func (r *Report) Plot() string {
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n",
		panelWidth, panelHeight*len(r.Losses))
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, loss := range r.Losses {
		trials := slices.DeleteFunc(slices.Clone(loss.Trials), func(t Trial) bool { return !t.Leader })
		slices.SortFunc(trials, func(a, b Trial) int { return cmp.Compare(a.Recovery, b.Recovery) })
		fmt.Fprintf(&b, `<g transform="translate(%d %d)">`+"\n", marginSide, i*panelHeight+marginTop)
		trials[len(trials)/2].plot(&b, loss.Kind)
		b.WriteString("</g>\n")
	}
	return b.String() + "</svg>\n"
}

func (t *Trial) plot(b *strings.Builder, kind Loss) {
	span := min(t.away.end-t.away.start, traceBins*traceBin)
	x := func(at time.Duration) float64 { return axesWidth * float64(at-t.away.start) / float64(span) }
	y := func(m Millis) float64 {
		return axesHeight * (1 - min(max(math.Log10(float64(m))+1, 0), decades)/decades)
	}
	line := func(x1, y1, x2, y2 float64, colour string) {
		fmt.Fprintf(b, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, colour)
	}
	label := func(x, y float64, anchor, format string, args ...any) {
		fmt.Fprintf(b, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, fmt.Sprintf(format, args...))
	}

	label(0, -14, "start", "Slowest delivery in each %v; the leader is lost by %s at 0, and recovery takes %v", traceBin, kind, t.Recovery)
	for decade := range decades + 1 {
		level := Millis(math.Pow10(decade - 1))
		line(0, y(level), axesWidth, y(level), "#ddd")
		label(-8, y(level)+4, "end", "%g ms", float64(level))
	}
	for at := t.lostAt; at < t.away.start+span; at += max(1, span/5/calm) * calm {
		label(x(at), axesHeight+16, "middle", "%g s", (at - t.lostAt).Seconds())
	}
	label(axesWidth/2, axesHeight+34, "middle", "scheduled send time")
	line(x(t.lostAt), 0, x(t.lostAt), axesHeight, "#c33")

	// The line breaks where nothing was delivered.
	b.WriteString(`<path fill="none" stroke="#16b" stroke-width="1.2" stroke-linecap="round" d="`)
	move := true
	for bin := range int(span / traceBin) {
		latency := time.Duration(t.away.trace[bin].Load())
		if point := fmt.Sprintf("%.1f %.1f", x(t.away.start+time.Duration(bin)*traceBin), y(InMillis(latency))); latency > 0 {
			if move {
				b.WriteString("M" + point)
			}
			b.WriteString("L" + point)
		}
		move = latency == 0
	}
	b.WriteString(`"/>` + "\n")
}
