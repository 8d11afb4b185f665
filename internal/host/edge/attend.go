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

// attend tells an effect once that its tenure has begun. In a held Body that waits for the release, since the device is still the old Body's.
func (f *effect) attend() {
	if f.leave != nil || f.edges.view.Held {
		return
	}
	var ctx context.Context
	ctx, f.leave = context.WithCancel(context.Background())
	if device, ok := f.instance.Effect.(attender); ok {
		device.Attend(ctx, f.site)
	}
}
