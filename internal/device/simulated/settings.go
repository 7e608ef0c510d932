package simulated

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/device/quantum"
)

// settings are what an operator can change about a device. The table below
// gives their names and ranges.
type settings struct {
	noise          quantum.Noise
	phaseNoise     float64
	noisyShare     float64
	timeoutShare   float64
	timeoutSeconds float64
	crashesPerHour float64
	downSeconds    float64
	shotSeconds    float64
}

// defaults has the error rates of a good trapped-ion machine. Timeouts and
// crashes happen only when asked for.
var defaults = settings{
	noise:          quantum.Noise{OneQubit: 1e-4, TwoQubit: 1e-3, Readout: 2e-3},
	phaseNoise:     0.01,
	timeoutSeconds: 0.1,
	downSeconds:    2,
	shotSeconds:    2e-6,
}

type setting struct {
	value *float64
	most  float64
}

func (s *settings) byName() map[string]setting {
	const day = 86400
	return map[string]setting{
		"gate_error":       {&s.noise.OneQubit, 1},
		"two_qubit_error":  {&s.noise.TwoQubit, 1},
		"readout_error":    {&s.noise.Readout, 1},
		"phase_noise":      {&s.phaseNoise, 100},
		"noisy_share":      {&s.noisyShare, 1},
		"timeout_share":    {&s.timeoutShare, 1},
		"timeout_s":        {&s.timeoutSeconds, day},
		"crashes_per_hour": {&s.crashesPerHour, 36_000},
		"down_s":           {&s.downSeconds, day},
		"shot_s":           {&s.shotSeconds, 60},
	}
}

func (s settings) json() []byte {
	values := map[string]float64{}
	for name, entry := range s.byName() {
		values[name] = *entry.value
	}
	text, _ := json.Marshal(values) // They are finite.
	return text
}

// with returns the settings after some changes.
func (s settings) with(changes map[string]float64) (settings, error) {
	table := s.byName()
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		entry, known := table[name]
		if !known {
			return s, fmt.Errorf("there is no setting %q; use one of %s", name, strings.Join(slices.Sorted(maps.Keys(table)), ", "))
		}
		value := changes[name]
		if !(value >= 0 && value <= entry.most) {
			return s, fmt.Errorf("%s is %v: it must be from 0 to %v", name, value, entry.most)
		}
		*entry.value = value
	}
	return s, nil
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
