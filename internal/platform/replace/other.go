//go:build !unix

package replace

import (
	"io/fs"
	"os"
)

func keepOwner(*os.File, fs.FileInfo) {}

func syncFolder(string) error { return nil }

func lock(string) *os.File { return nil }
