package archive_test

import (
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/node/local"
)

func init() { archive.FreeAddresses = local.FreeAddresses }
