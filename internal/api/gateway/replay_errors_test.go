package gateway

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/journal/producer"
)

func TestAReplayWithoutAMajorityIsToBeTriedElsewhere(t *testing.T) {
	err := public(t.Context(), replayError(fmt.Errorf("%w of lane 0", producer.ErrNoMajority)))
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the caller gets %v", err)
	}
}
