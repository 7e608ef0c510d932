package commands

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAFaultThatActsOnNoProcessSaysSo(t *testing.T) {
	got := describeFault(&reprisev1.Fault{Affected: []*reprisev1.Affected{{Job: 12}}})
	if want := "job 12: no action, 0 revoked"; !strings.Contains(got, want) {
		t.Errorf("got %q, want %q in it", got, want)
	}
}
