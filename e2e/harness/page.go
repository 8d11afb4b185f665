package harness

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
)

// WithPass holds the pass of a link. like reaches the link's host.
func WithPass(t testing.TB, like Caller, link string) Caller {
	t.Helper()
	address, err := url.Parse(link)
	Must(t, err)
	like.Token = address.Fragment
	return like
}

// SignedIn trades that pass for its token, as the page does.
func SignedIn(t testing.TB, like Caller, link string) Caller {
	t.Helper()
	like = WithPass(t, like, link)
	like.Token = Decode[bodyline.Token](t, like.Expect("POST /v1/page/login", "", 200, "token"))[0].Token
	return like
}

func InTile(name, part string) string { return fmt.Sprintf("[data-tile=%q] %s", name, part) }

// PastWarning accepts a host's own certificate, as a person would.
func (b *Tab) PastWarning() {
	b.T.Helper()
	b.Sees("#details-button", "Advanced")
	b.Click("#details-button")
	b.Enter("#proceed-link", "\r")
}

func (b *Tab) Dims(tiles string) {
	b.T.Helper()
	b.Await(fmt.Sprintf("[...document.querySelectorAll('.stopped')].map((tile) => tile.dataset.tile) == %q", tiles))
}

// Tap has the page send numbers at once, as if so many milliseconds ago, and returns what it says of each.
func (b *Tab) Tap(numbers string, ago int) string {
	b.Eval(fmt.Sprintf(`import("/page/send.js").then(async ({ deliver }) => {
		const [numbers, real] = [[%s], Date.now];
		const reports = numbers.map(() => document.createElement("output"));
		Date.now = () => real() - %d;
		const sent = numbers.map((n, i) => deliver("numbers", String(n), 0, reports[i]));
		Date.now = real;
		await Promise.all(sent);
		window.told = reports.map((report) => report.textContent).join();
	})`, numbers, ago))
	b.Await("window.told")
	return b.Eval("told")
}

// Link signs in at the operator's view.
func Link(t testing.TB, dir string, args ...string) string {
	t.Helper()
	return strings.Replace(HomeLink(t, dir, args...), "/?", "/hosts?", 1)
}

func HomeLink(t testing.TB, dir string, args ...string) string {
	t.Helper()
	return Fetch[api.PageLink](t, append([]string{"page", "--dir", dir}, args...)...).URLs[0]
}

// HoldSends keeps the page's values back until it calls release(), and lists them in sent.
func (b *Tab) HoldSends() {
	b.Eval(`((direct) => {
		const released = new Promise((resolve) => (window.release = resolve));
		window.sent = [];
		window.fetch = async (path, options) => {
			if (path.startsWith("/v1/send")) sent.push(options.body), await released;
			return direct(path, options);
		};
	})(fetch)`)
}

// TryToVouch goes round the page's form, and returns what the host says.
func (b *Tab) TryToVouch() string {
	b.Eval(`import("/page/session.js").then(({ call }) => call("/v1/page/vouch", { method: "POST" })).then(() => "done", (error) => error.message).then((said) => (window.said = said))`)
	b.Await("window.said")
	return b.Eval("said")
}
