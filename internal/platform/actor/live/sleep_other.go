//go:build !linux && !darwin

package live

import "time"

func machineSlept() time.Duration { return 0 }
