// Package x holds the switches of a trial.
package x

import (
	"os"
	"strings"
)

func on(s string) bool { return strings.Contains(os.Getenv("X"), s) }

var C, I, A, N, O = on("C"), on("I"), on("A"), on("N"), on("O")
