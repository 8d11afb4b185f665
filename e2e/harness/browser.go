package harness

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "a `folder` in which the page's tests leave pictures")

// Tab is one tab of a real Chromium.
type Tab struct {
	T   testing.TB
	Ctx context.Context
}

func NewBrowser(t testing.TB, further ...chromedp.ExecAllocatorOption) *Tab {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed, so the page is not tested; apt-get install chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.IgnoreCertErrors)
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium has no sandbox for root.
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(options, further...)...)
	t.Cleanup(stop)
	return NewTab(t, ctx)
}

// NewTab fails the test if the page ever throws, or does what its policy forbids.
func NewTab(t testing.TB, parent context.Context, options ...chromedp.ContextOption) *Tab {
	t.Helper()
	ctx, stop := chromedp.NewContext(parent, options...)
	b := &Tab{t, ctx}
	b.desktop()
	messages, ended := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(ended)
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("the browser says: %s", message)
			}
		}
	}()
	t.Cleanup(func() {
		stop()
		<-ended
	})
	return b
}

func (b *Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	b.T.Helper()
	// A step waits for its element, which a broken page never has. Ending the tab's context would end the browser.
	done := make(chan error, 1)
	go func() { done <- chromedp.Do(b.Ctx, steps...) }()
	select {
	case err := <-done:
		Must(b.T, err)
	case <-time.After(Patience):
		b.T.Fatal("the browser did not finish a step")
	}
}

func (b *Tab) desktop() { b.Do(chromedp.EmulateViewport(1280, 900)) }

func (b *Tab) Phone() { b.Do(chromedp.EmulateViewport(390, 844, chromedp.EmulateMobile)) }

func (b *Tab) Scheme(name string) {
	_, err := chromedp.Call(b.Ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: name}},
	})
	Must(b.T, err)
}

func (b *Tab) Open(url string) { b.Do(chromedp.Navigate("about:blank"), chromedp.Navigate(url)) }

// Front makes the tab the visible one.
func (b *Tab) Front() {
	_, err := chromedp.Call(b.Ctx, page.BringToFront, struct{}{})
	Must(b.T, err)
}

func (b *Tab) Eval(expression string) string {
	b.T.Helper()
	text, err := chromedp.Run(b.Ctx, chromedp.Evaluate[string]("String("+expression+")"))
	Must(b.T, err)
	return text
}

func (b *Tab) Await(condition string) {
	b.T.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		// An error means that the page is still loading.
		if holds, _ := chromedp.Run(b.Ctx, chromedp.Evaluate[bool]("!!("+condition+")")); holds {
			return
		}
		if time.Now().After(deadline) {
			b.T.Fatalf("never true: %s\nthe page says:\n%.3000s", condition, b.Eval("document.body.innerText"))
		}
	}
}

// Sees waits for text to show in an element.
func (b *Tab) Sees(selector, text string) {
	b.T.Helper()
	b.Await(fmt.Sprintf("[...document.querySelectorAll(%s)].some(e => e.checkVisibility() && e.textContent.includes(%s))", Quote(selector), Quote(text)))
}

func Quote(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

func (b *Tab) Click(selector string) { b.Do(chromedp.Click(chromedp.CSS(selector))) }

func (b *Tab) Enter(selector, text string) { b.Do(chromedp.SendKeys(chromedp.CSS(selector), text)) }

// Send fills in the form with pairs of field and text, and submits it.
func (b *Tab) Send(input string, fields ...string) {
	b.T.Helper()
	b.Eval(fmt.Sprintf("(e => (e.value = %s, e.dispatchEvent(new Event('change'))))(document.getElementById('input'))", Quote(input)))
	for i := 0; i < len(fields); i += 2 {
		b.Eval(fmt.Sprintf("document.getElementsByName(%s)[0].value = %s", Quote("field."+fields[i]), Quote(fields[i+1])))
	}
	b.Enter("#submit", "\r") // a click could miss, since the last value's tile may move the button
}

// Follow clicks something that opens a tab, and returns that tab.
func (b *Tab) Follow(selector string) *Tab {
	b.T.Helper()
	opened := chromedp.WaitNewTarget(b.Ctx, func(info *target.Info) bool { return strings.HasPrefix(info.URL, "https:") })
	b.Click(selector)
	select {
	case id := <-opened:
		return NewTab(b.T, b.Ctx, chromedp.WithTargetID(id))
	case <-time.After(Patience):
		b.T.Fatal("no tab opened")
		return nil
	}
}

// Look checks that the page fits the screen at both sizes, and leaves pictures if asked to.
func (b *Tab) Look(name string) {
	b.T.Helper()
	for _, screen := range []struct {
		name  string
		width int
		use   func()
	}{{"phone", 390, b.Phone}, {"desktop", 1280, b.desktop}} {
		screen.use()
		b.Await(fmt.Sprintf("innerWidth == %[1]d && document.documentElement.scrollWidth <= %[1]d", screen.width))
		b.leavePicture(name+"-"+screen.name, chromedp.FullScreenshot(100))
	}
}

// Photograph leaves a picture of what is on the screen, if asked to.
func (b *Tab) Photograph(name string) { b.leavePicture(name, chromedp.CaptureScreenshot()) }

func (b *Tab) leavePicture(name string, take chromedp.Action[[]byte]) {
	if *screenshots != "" {
		time.Sleep(300 * time.Millisecond)
		picture, err := chromedp.Run(b.Ctx, take)
		Must(b.T, err)
		Must(b.T, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600))
	}
}
