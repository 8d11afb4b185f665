// Package bodyline is the Go API of Bodyline, which runs one program across several hosts as one
// computer, a Body, that outlives any minority of them.
//
// [StartHost] runs a host inside your own process. [Main] makes a bodyline binary that also has your
// own kinds of component, written against package component.
//
// [Connect] and the aliases here stand for names in packages [github.com/hearthnet/bodyline/client] and
// [github.com/hearthnet/bodyline/api]. A program that only talks to a Body can import those, and links no host.
package bodyline

import (
	"os"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/cli"
)

// Main runs the bodyline command with the built-in kinds and the given ones, and exits.
func Main(kinds ...component.Kind) { os.Exit(cli.Main(kinds...)) }
