// Package impure breaks every rule. Comments say what must be reported.
package impure

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	clock "time"
	"unsafe"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/test/purity/testdata/impure/inner"
)

type scores map[string]int

var counter struct{ values [2]int }

func init() { counter.values[0] = 1 }

func Outside() {
	_ = clock.Now               // want: time.Now
	_ = clock.Unix(0, 0).Hour() // want: time.Time.Hour
	_ = timestamppb.Now()       // want: timestamppb.Now
	_ = rand.Int()              // want: rand.Int
	_ = os.Getenv("HOME")       // want: os.Getenv
	_ = math.Exp(1)             // want: math.Exp
	fmt.Println()               // want: fmt.Println
	_ = math.Sqrt(2) + float64(clock.Second)
}

func Order(s scores) {
	go Outside()       // want: a goroutine
	_ = make(chan int) // want: a channel
	for range s {      // want: iteration over a map
	}
	_ = slices.Collect(maps.Keys(s)) // want: maps.Keys
}

func Generic[M ~map[int]int](m M) {
	for range m { // want: iteration over a map
	}
}

func Shared(p *int, c complex128) {
	counter.values[1]++            // want: a write to a package variable
	inner.Total = 2                // want: a write to a package variable
	_ = uintptr(unsafe.Pointer(p)) // want: an address as a number
	_ = fmt.Sprintf("%p", p)       // want: an address as text
	_ = c * c                      // want: complex arithmetic
}

func Fused(x, y, z float64) float64 {
	return x*y + z // fused
}

func FusedAcrossACall(x, y, z float64) float64 {
	product := inner.Times(x, y)
	return z + product // fused
}

func Rounded(x, y, z float64) float64 { return float64(x*y) + z }
