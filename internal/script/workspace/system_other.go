//go:build !linux

package workspace

import (
	"errors"
	"os"
)

func takeLease(*os.File) error { return errors.ErrUnsupported }

func hasLease(*os.File) bool { return false }

func bornAt(string) int64 { return 0 }

func isInMemory(string) bool { return false }
