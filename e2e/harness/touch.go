package harness

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
)

func (b *Tab) TouchPhone() {
	b.Do(chromedp.EmulateViewport(390, 844, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
}

// Touch taps the middle of an element with a finger.
func (b *Tab) Touch(selector string) {
	b.T.Helper()
	b.Drag(selector, 0.5)
}

// TouchTablet is TouchPhone for a small tablet on its side.
func (b *Tab) TouchTablet() {
	b.Do(chromedp.EmulateViewport(1024, 768, chromedp.EmulateMobile, chromedp.EmulateTouch))
}

// Drag puts a finger on an element, moves it, and lifts it. Each stop is a share of the element's width.
func (b *Tab) Drag(selector string, stops ...float64) {
	b.T.Helper()
	box := b.reveal(selector)
	var path []input.TouchPoint
	for _, stop := range stops {
		path = append(path, input.TouchPoint{X: box.X + stop*box.Width, Y: box.Y + box.Height/2})
	}
	b.stroke(0, path...)
}

// TouchTwice taps the middle of an element twice, 150 ms apart by the events' own times. The steps come between the two.
func (b *Tab) TouchTwice(selector string, steps ...func()) {
	b.T.Helper()
	box := b.reveal(selector)
	middle, first := input.TouchPoint{X: box.X + box.Width/2, Y: box.Y + box.Height/2}, time.Now()
	b.stroke(0, middle)
	time.Sleep(150 * time.Millisecond)
	for _, step := range steps {
		step()
	}
	b.stroke(time.Since(first)-150*time.Millisecond, middle)
}

// TouchAndCorrect taps an element at a share of its width, and 150 ms later, by the events' own times, drags from there to another.
func (b *Tab) TouchAndCorrect(selector string, from, to float64) {
	b.T.Helper()
	box := b.reveal(selector)
	at := func(share float64) input.TouchPoint {
		return input.TouchPoint{X: box.X + share*box.Width, Y: box.Y + box.Height/2}
	}
	first := time.Now()
	b.stroke(0, at(from))
	time.Sleep(150 * time.Millisecond)
	b.stroke(time.Since(first)-150*time.Millisecond, at(from), at((from+to)/2), at(to))
}

// ScrollFrom puts a finger on an element, at a share of its width, and moves it straight up.
func (b *Tab) ScrollFrom(selector string, share float64) {
	b.T.Helper()
	box := b.reveal(selector)
	var path []input.TouchPoint
	for step := range 8 {
		path = append(path, input.TouchPoint{X: box.X + share*box.Width, Y: box.Y + box.Height/2 - float64(12*step)})
	}
	b.stroke(0, path...)
}

type rectangle struct{ X, Y, Width, Height float64 }

func (b *Tab) reveal(selector string) (box rectangle) {
	b.T.Helper()
	element := "document.querySelector(" + Quote(selector) + ")"
	b.Await(element + "?.checkVisibility()")
	b.Eval(element + ".scrollIntoView({ block: 'center' }), window.drawn = false, requestAnimationFrame(() => requestAnimationFrame(() => (drawn = true)))")
	b.Await("drawn")
	Must(b.T, json.Unmarshal([]byte(b.Eval("JSON.stringify("+element+".getBoundingClientRect())")), &box))
	return box
}

// stroke moves a finger along a path. Its events say that they all happened a while ago, unless that is 0.
func (b *Tab) stroke(ago time.Duration, path ...input.TouchPoint) {
	event := input.DispatchTouchEventParams{Type: "touchStart"}
	if ago != 0 {
		event.Timestamp = input.TimeSinceEpoch(float64(time.Now().Add(-ago).UnixMicro()) / 1e6)
	}
	dispatch := func(points ...*input.TouchPoint) {
		event.TouchPoints = append([]*input.TouchPoint{}, points...)
		_, err := chromedp.Call(b.Ctx, input.DispatchTouchEvent, event)
		Must(b.T, err)
	}
	for _, point := range path {
		dispatch(&point)
		event.Type = "touchMove"
	}
	event.Type = "touchEnd"
	dispatch()
}

// InSight waits until an element with some text is wholly on the screen, and not dimmed.
func (b *Tab) InSight(selector, text string) {
	b.T.Helper()
	b.Await(fmt.Sprintf(`[...document.querySelectorAll(%s)].some((e) => {
		const { top, bottom } = e.getBoundingClientRect();
		for (let up = e; up; up = up.parentElement) if (getComputedStyle(up).opacity < 1) return false;
		return e.checkVisibility() && top >= 0 && bottom <= innerHeight && e.textContent.includes(%s);
	})`, Quote(selector), Quote(text)))
}

// Places gives where on the page some elements are.
func (b *Tab) Places(selector string) string {
	b.T.Helper()
	return b.Eval("[...document.querySelectorAll(" + Quote(selector) + ")].map((e) => Math.round(e.getBoundingClientRect().top + scrollY))")
}
