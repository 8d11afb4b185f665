package program

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Data from before format 3 does not say all that its component knew. The first deploy after the upgrade to version 4
// is the last to meet that component, and so writes it down.

// withLegacy adds the migration that the running component leaves for its state, if that is kept and has no other.
func (e editor) withLegacy(edit shape.StateEdit) shape.StateEdit {
	kept := e.before.Kind == e.after.Kind && !edit.Dropped && (e.before.State == e.after.State || edit.Converted)
	if migrate := e.legacyMigration(e.running.Processor); migrate != "" && kept && edit.Migrate == "" {
		edit.Type, edit.Converted, edit.Migrate, edit.Language = e.running.State.String(), true, migrate, e.language
	}
	return edit
}

func (e editor) legacyMigration(processor component.Processor) string {
	switch p := processor.(type) {
	case *stated:
		return e.legacyMigration(p.inner)
	case interface{ LegacyMigration(language int) string }:
		return p.LegacyMigration(int(e.language))
	}
	return ""
}

// legacyFill returns the shape.StateEdit.Fill that a running device leaves for its inbox.
func legacyFill(running *component.Instance) string {
	for _, device := range []any{running.Source, running.Effect} {
		if d, leaves := device.(interface{ LegacyFill() string }); leaves {
			return d.LegacyFill()
		}
	}
	return ""
}
