package access

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Find returns the component with the given name, or an error for the client.
func Find(program *body.Program, name string) (*shape.Component, error) {
	c, ok := program.Index(name)
	if !ok {
		return nil, api.Errorf(body.Rejected, "the program has no component named %q", name)
	}
	return &program.Components[c], nil
}

// Sources names the ports that a component reads, as a program would.
func Sources(program *body.Program, reader *shape.Component) []string {
	names := make([]string, len(reader.From))
	for i, link := range reader.From {
		source := &program.Components[link.Written(program.Components).Component]
		names[i] = source.Name
		if port := source.Ports[link.Port].Name; port != "" {
			names[i] += "." + port
		}
	}
	return names
}

// NameOf is empty for the id 0, and for a member that has been removed.
func NameOf(view *view.View, id view.MemberID) string {
	if member := view.Member(id); member != nil {
		return member.Name
	}
	return ""
}
