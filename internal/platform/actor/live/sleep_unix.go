//go:build linux || darwin

package live

import (
	"time"

	"golang.org/x/sys/unix"
)

// machineSlept returns how long the machine has been suspended since it booted. A delay between the readings only lowers that.
func machineSlept() time.Duration {
	var all, awake unix.Timespec
	if unix.ClockGettime(clockWithSleep, &all) != nil || unix.ClockGettime(clockAwake, &awake) != nil {
		return 0
	}
	return time.Duration(all.Nano() - awake.Nano())
}
