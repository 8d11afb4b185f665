package device

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// This file has all that devices keep for programs and values from before version 4.

// IsFormer reports whether a block is from a program that was deployed before version 4.
func IsFormer(b component.Builder) bool { return b.Language() < version.FirstLanguage }
