package gateway

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestASearchSaysThatAJobIsUntrusted(t *testing.T) {
	if found := brief(&reprisev1.Job{Mismatch: &reprisev1.Mismatch{Fault: 9}}); found.Mismatch.GetFault() != 9 {
		t.Errorf("got %v", found)
	}
}
