// Package trial switches designs on by the letters of a variable, so that one build can compare them.
package trial

import (
	"os"
	"strings"
	"time"
)

func on(letter string) bool { return strings.Contains(os.Getenv("TRIAL"), letter) }

// The designs.
var S, D, Q, C, B, W, N, U = on("S"), on("D"), on("Q"), on("C"), on("B"), on("W"), on("N"), on("U")

// Pace is the least time between the broker's small steps.
var Pace, _ = time.ParseDuration(os.Getenv("P") + "ms")

// Ring is the log's.
var Ring int
