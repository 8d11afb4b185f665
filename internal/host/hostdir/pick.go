package hostdir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Require reads a host's identity, and says what to do if there is none.
func Require(dir string) (*Identity, error) {
	identity, err := Inspect(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a host's folder; name one with --dir, or make one with `bodyline init` or `bodyline join`", dir)
	}
	return identity, err
}

// Pick returns the one view whose Body's identity starts with prefix, or that has it for a name. Any Body may
// take any name, so none stands in the way of an identity that is as long as those that are printed.
func Pick(views []*view.View, prefix string) (*view.View, error) {
	identified := slices.ContainsFunc(views, func(view *view.View) bool {
		return len(prefix) >= len(view.Body.Short()) && strings.HasPrefix(view.Body.String(), prefix)
	})
	var found *view.View
	var names []string
	for _, v := range views {
		if strings.HasPrefix(v.Body.String(), prefix) || !identified && v.Labels[view.NameLabel] == prefix {
			found, names = v, append(names, strings.TrimSpace(v.Body.Short()+" "+v.Labels[view.NameLabel]))
		}
	}
	switch {
	case len(names) == 1:
		return found, nil
	case len(names) > 1:
		return nil, api.Errorf(service.Rejected, "this host belongs to %d Bodies, so say which with --body: %s", len(names), strings.Join(names[:min(len(names), 8)], ", "))
	case prefix != "":
		return nil, api.Errorf(service.Rejected, "this host belongs to no Body whose name is, or whose identity starts with, %q", prefix)
	}
	return nil, api.Errorf(service.Rejected, "this host belongs to no Body; found one with `bodyline init`, or use `bodyline join`")
}
