package ledger

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const chargeSpan = model.Time(10 * time.Second)

// charges counts the streams that each researcher has begun under this leader in the last RetryPeriod, oldest first.
type charges []spanCharges

// spanCharges are those of one chargeSpan.
type spanCharges struct {
	end      model.Time
	bySender map[string]int
}

func (c *charges) of(sender string, now model.Time) (streams int) {
	*c = slices.DeleteFunc(*c, func(span spanCharges) bool { return now-span.end > model.Time(RetryPeriod) })
	for _, span := range *c {
		streams += span.bySender[sender]
	}
	return streams
}

func (c *charges) add(sender string, now model.Time) {
	if len(*c) == 0 || now >= (*c)[len(*c)-1].end {
		*c = append(*c, spanCharges{now + chargeSpan, map[string]int{}})
	}
	(*c)[len(*c)-1].bySender[sender]++
}
