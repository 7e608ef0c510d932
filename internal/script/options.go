package script

import (
	"fmt"
	"io"

	"github.com/reprise-grid/reprise/internal/script/packages"
)

// Options say how a script is started here.
type Options struct {
	// Python is the interpreter. The default is python3.
	Python string
	// Stdout and Stderr get all that the script prints, also what its record has already.
	Stdout, Stderr io.Writer
	// Note, if set, gets what the user should know.
	Note func(text string)
	// Progress, if set, starts a bar for bytes that are being "saved" or "unpacked".
	Progress func(done string) (report func(done, total uint64), end func())
	// Sandbox and Secrets are as in process.Script.
	Sandbox bool
	Secrets []string
	// MemoryMiB is as in process.Script, where no runner sets it.
	MemoryMiB int64
	Hosted    Hosted
	// Installer is nil unless the script's requirements can be installed here.
	Installer *packages.Installer
	// InPlace takes the user's folders as they are, and not as the job first found them.
	InPlace bool
}

func (o Options) note(format string, args ...any) {
	if o.Note != nil {
		o.Note(fmt.Sprintf(format, args...))
	}
}
