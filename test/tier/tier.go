// Package tier keeps `go test -short` to the tests that are quick, and wait for no real clock.
package tier

import "testing"

// RealClock marks a test that runs a cluster or waits in real time.
func RealClock(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it needs a real clock")
	}
}

// Long marks a test that takes many seconds.
func Long(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is long")
	}
}
