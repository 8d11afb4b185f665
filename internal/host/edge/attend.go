package edge

import (
	"context"

	"github.com/hearthnet/bodyline/component"
)

// attender is an effect that keeps in touch with its device for all of a tenure, even before its first action.
type attender interface {
	// Attend must not block. Its ctx ends with the tenure.
	Attend(ctx context.Context, site component.Site)
}

// attend tells an effect that its tenure has begun.
func (t *tenure) attend() (leave func()) {
	ctx, leave := context.WithCancel(context.Background())
	if device, ok := t.instance.Effect.(attender); ok {
		device.Attend(ctx, t.site)
	}
	return leave
}
