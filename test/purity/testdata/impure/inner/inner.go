// Package inner is reached only through an import.
package inner

import "time"

var Total int

func Times(x, y float64) float64 { return x * y }

func Nap() { time.Sleep(1) } // want: time.Sleep
