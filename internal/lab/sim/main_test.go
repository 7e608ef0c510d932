package sim

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// A run makes much garbage and keeps little.
	debug.SetGCPercent(300)
	m.Run()
}
