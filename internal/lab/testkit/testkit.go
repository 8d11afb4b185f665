// Package testkit has what the tests of many packages need.
//
// Only tests import it.
package testkit

import (
	"runtime/debug"
	"slices"
	"testing"
	"time"
)

// Raced is set under the race detector, which multiplies time and memory, and has pools forget at random.
var Raced = func() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}()

// Must ends a test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Poller returns a function that looks every so often until something holds, and ends the test
// once its patience has run out.
func Poller(every, patience time.Duration) func(t testing.TB, what string, holds func() bool) {
	return func(t testing.TB, what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(every) {
			if time.Since(began) > patience {
				t.Fatalf("gave up waiting: %s", what)
			}
		}
	}
}
