// Package bodyline is the Go API of Bodyline, which runs one program across several hosts as one
// computer, a Body, that outlives any minority of them.
//
// [Connect] gives a client: it sends to inputs, receives from outputs, and has a method for each
// command. [StartHost] runs a host inside your own process. [Main] makes a bodyline binary that
// also has your own kinds of component, written against package component.
package bodyline

import (
	"os"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/cli"
)

// Main runs the bodyline command with the built-in kinds and the given ones, and exits.
func Main(kinds ...component.Kind) { os.Exit(cli.Main(kinds...)) }
