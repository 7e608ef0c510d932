//go:build !linux

package node

import "runtime"

func allowedCores() (names string, count int) { return "", runtime.NumCPU() }
