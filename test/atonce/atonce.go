// Package atonce keeps a package's tests near the four cores that scripts/test counts on.
package atonce

import (
	"flag"
	"runtime"
	"strconv"
)

// Limit runs at most so many tests side by side, unless -parallel is given. Call it in TestMain.
// Go would start one for each core, and dozens of clusters that start together stall every other package's.
func Limit(tests int) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(tests, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}
