package replay

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// WhatIfBothWays runs both containment tests of a fault, from the checkpoint before it. It sets the options' Test and From.
func WhatIfBothWays(ctx context.Context, src history.Source, fault *reprisev1.Fault, options WhatIfOptions) (verdicts []*Containment, err error) {
	if options.From, err = history.CheckpointBefore(ctx, src, model.Epoch(fault.Epoch)); err != nil {
		return nil, err
	}
	for _, test := range []Test{KeepCrossings, DeriveCrossings} {
		options.Test = test
		verdict, err := WhatIf(ctx, src, fault.Id, options)
		if err != nil {
			return nil, fmt.Errorf("containment test %d of fault %d: %w", test, fault.Id, err)
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}
