package process

import (
	"os"
	"strings"
	"testing"
)

// Scripts are the kernel's first victims, and by default systemd stops a unit that has had one.
func TestTheUnitOutlivesAScriptThatTheKernelKills(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/reprise@.service")
	if !strings.Contains(string(unit), "\nOOMPolicy=continue\n") {
		t.Errorf("the unit does not have OOMPolicy=continue (%v)", err)
	}
}
