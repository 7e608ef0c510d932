package node

import (
	"context"
	"testing"
)

// An agent that lived on would close the windows of commands that may still run, and hand over their devices.
func TestAnAgentWhoseDevicesAreLostIsAskedForNothing(t *testing.T) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("its mesh was called: %v", cause)
		}
	}()
	ctx, stop := context.WithCancelCause(t.Context())
	stop(ErrDevicesLost)
	new(Options).leave(ctx, nil)
}
