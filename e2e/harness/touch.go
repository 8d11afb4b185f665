package harness

import (
	"encoding/json"
	"fmt"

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

// Drag puts a finger on an element, moves it, and lifts it. Each stop is a share of the element's width.
func (b *Tab) Drag(selector string, stops ...float64) {
	b.T.Helper()
	element := "document.querySelector(" + Quote(selector) + ")"
	b.Await(element + "?.checkVisibility()")
	b.Eval(element + ".scrollIntoView({ block: 'center' }), window.drawn = false, requestAnimationFrame(() => requestAnimationFrame(() => (drawn = true)))")
	b.Await("drawn")
	var box struct{ X, Y, Width, Height float64 }
	Must(b.T, json.Unmarshal([]byte(b.Eval("JSON.stringify("+element+".getBoundingClientRect())")), &box))
	dispatch := func(event input.DispatchTouchEventParams) {
		_, err := chromedp.Call(b.Ctx, input.DispatchTouchEvent, event)
		Must(b.T, err)
	}
	event := input.DispatchTouchEventParams{Type: "touchStart"}
	for _, stop := range stops {
		event.TouchPoints = []*input.TouchPoint{{X: box.X + stop*box.Width, Y: box.Y + box.Height/2}}
		dispatch(event)
		event.Type = "touchMove"
	}
	event.Type, event.TouchPoints = "touchEnd", []*input.TouchPoint{}
	dispatch(event)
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
