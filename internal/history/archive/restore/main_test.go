package restore_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// clustersAtOnce fit the four cores that scripts/test counts on for a package.
const clustersAtOnce = 6

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(clustersAtOnce, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}
