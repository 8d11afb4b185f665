package api

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// routeResources adds the routes by which a host's operator says what one Body may use there.
func (s *Server) routeResources() {
	handle := func(pattern string, f func(*Request, host.Resources) (any, error)) {
		s.HandleHost(pattern, func(r *Request) (result any, err error) {
			err = OnResources(s.host, r.URL.Query().Get("body"), func(p host.Resources) error {
				result, err = f(r, p)
				return err
			})
			return result, err
		})
	}
	handle("GET /v1/host/secrets", func(_ *Request, p host.Resources) (any, error) { return listed(p.Secrets()) })
	handle("POST /v1/host/secrets", func(r *Request, p host.Resources) (any, error) {
		var secret api.Secret
		if err := r.Decode(&secret); err != nil {
			return nil, err
		}
		return done, p.SetSecret(secret.Name, secret.Value)
	})
	handle("DELETE /v1/host/secrets/{name}", func(r *Request, p host.Resources) (any, error) {
		return done, p.RemoveSecret(r.PathValue("name"))
	})
	handle("GET /v1/host/folders", func(_ *Request, p host.Resources) (any, error) { return listed(p.Folders()) })
	handle("PUT /v1/host/folders", func(r *Request, p host.Resources) (any, error) {
		var paths []string
		if err := r.Decode(&paths); err != nil {
			return nil, err
		}
		return done, p.SetFolders(paths)
	})
	handle("GET /v1/host/allowance", func(_ *Request, p host.Resources) (any, error) { return p.Allowance() })
	handle("PUT /v1/host/allowance", func(r *Request, p host.Resources) (any, error) {
		var next allow.Allowance
		if err := r.Decode(&next); err != nil {
			return nil, err
		}
		return next, p.Allow(func(a *allow.Allowance) error {
			*a = next
			return nil
		})
	})
	handle("POST /v1/host/review", func(*Request, host.Resources) (any, error) { return done, nil })
}

func listed(names []string, err error) (any, error) { return append([]string{}, names...), err }

// OnResources runs f on what h keeps for the Body whose identity starts with prefix, or for the
// first that it will have. That Body then follows any change.
func OnResources(h *host.Host, prefix string, f func(host.Resources) error) error {
	var views []*view.View
	for _, b := range h.Bodies() {
		views = append(views, b.View())
	}
	if len(views) == 0 && prefix == "" {
		p, err := host.ResourcesOf(h.Dir(), ident.Body{})
		if err != nil {
			return err
		}
		return f(p)
	}
	v, err := hostdir.Pick(views, prefix)
	if err != nil {
		return err
	}
	b := h.Body(v.Body)
	if b == nil {
		return host.ErrStopped
	}
	defer b.Review()
	return f(b.Resources())
}
