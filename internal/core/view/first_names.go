package view

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/version"
)

// FirstNamesSince is the first language whose deploys keep View.FirstNames.
const FirstNamesSince version.Number = 5

// FirstName stands for an input through all its renames. No other input of the program has the same.
func (v *View) FirstName(input string) string { return cmp.Or(v.FirstNames[input], input) }
