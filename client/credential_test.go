package client

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func TestANameCannotHideAnIdentity(t *testing.T) {
	wanted := &view.View{Body: ident.Sum([]byte("first"))}
	for prefix, clear := range map[string]bool{wanted.Body.String(): true, wanted.Body.Short(): true, wanted.Body.Short()[:4]: false} {
		namesake := &view.View{Body: ident.Sum([]byte("second")), Labels: map[string]string{view.NameLabel: prefix}}
		if got, err := hostdir.Pick([]*view.View{wanted, namesake}, prefix); (got == wanted) != clear || (err == nil) != clear {
			t.Errorf("%s picked %v: %v", prefix, got, err)
		}
	}
}
