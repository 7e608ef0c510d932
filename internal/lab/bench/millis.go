package bench

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
)

// Millis is a measured time. Zero means that nothing was measured, and is shown so.
type Millis float64

func ms(d time.Duration) Millis {
	if d == 0 {
		return 0
	}
	return Millis(max(round(d.Seconds()*1000, 2), 0.01))
}

func (m Millis) String() string {
	switch {
	case m == 0:
		return "-"
	case m >= ms(waits.Infinite):
		return "infinite"
	}
	return fmt.Sprintf("%.1f", float64(m))
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == 0 {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}
