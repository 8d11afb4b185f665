// Package web serves the page that shows a Body: the family's tiles, and the operator's view of its hosts.
//
// Unless it is a screen, a tab holds nothing open on the host. It polls, and all the tabs of a Body share one scene,
// which is refreshed at a pace of its own and dropped soon after the last of them stops asking.
package web

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host/access"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
)

//go:embed assets
var assets embed.FS

// policy allows only the page's own files, and makes the browser refuse to parse text as markup. The page calls
// the Body's other hosts too, which a file that needs no login cannot list.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; manifest-src 'self'; connect-src https:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types worker"

// writePatience is how long a slow tab may hold on to a response.
const writePatience = 30 * time.Second

// contentTypes spares the host from loading the system's table of them.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
	".png":  "image/png",
	".json": "application/manifest+json",
	".txt":  "text/plain; charset=utf-8",
}

// Mount adds the page to a host's API. The files are the same on every host, and need no login.
func Mount(server *hostapi.Server) {
	for pattern, name := range map[string]string{"GET /{$}": "index.html", "GET /hosts": "hosts.html", "GET /worker.js": "worker.js"} {
		server.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r, name) })
	}
	server.Mux.HandleFunc("GET /page/files", listAssets)
	server.Mux.HandleFunc("GET /page/{file...}", func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r, r.PathValue("file")) })

	scenes := new(stage)
	mountFamily(server, scenes)
	mountScreens(server, scenes)
	serve := func(pattern string, part func(*frame) []byte) {
		server.HandlePage(pattern, api.Watch, func(r *hostapi.Request) (any, error) {
			current, err := scenes.of(r.Body).current()
			if err == nil {
				r.Writer.Header().Set("Bodyline-Role", string(r.Grant.Role))
				r.Writer.Header().Set("Bodyline-May-Vouch", strconv.FormatBool(server.MayVouch(r)))
				r.Writer.Header().Set("Bodyline-Screen", strconv.FormatBool(r.Grant.Screen() != ""))
				r.Writer.Header().Set(hostapi.ClockHeader, strconv.FormatInt(access.Clock(), 10))
				write(r.Writer, "application/json", part(current))
			}
			return nil, err
		})
	}
	serve("GET /v1/page/layout", func(f *frame) []byte { return f.layout })
	serve("GET /v1/page/pulse", func(f *frame) []byte { return f.pulse })
}

// listAssets tells the service worker what to keep.
func listAssets(w http.ResponseWriter, _ *http.Request) {
	var paths []string
	_ = fs.WalkDir(assets, "assets", func(name string, entry fs.DirEntry, err error) error { // Embedded files cannot fail.
		if !entry.IsDir() {
			paths = append(paths, "/page"+strings.TrimPrefix(name, "assets"))
		}
		return err
	})
	list, _ := json.Marshal(paths)
	write(w, "application/json", list)
}

func serveAsset(w http.ResponseWriter, r *http.Request, name string) {
	content, err := fs.ReadFile(assets, "assets/"+name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	write(w, contentTypes[path.Ext(name)], content)
}

func write(w http.ResponseWriter, contentType string, content []byte) {
	setHeaders(w, contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writePatience))
	_, _ = w.Write(content) // The tab may have gone.
}

func setHeaders(w http.ResponseWriter, contentType string) {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", policy)
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}
