// Package x holds the switches of a trial.
package x

import (
	"os"
	"strings"
)

func on(s string) bool { return strings.Contains(os.Getenv("X"), s) }

var F, B, M, Z, W, V, C = on("F"), on("B"), on("M"), on("Z"), on("W"), on("V"), on("C")
