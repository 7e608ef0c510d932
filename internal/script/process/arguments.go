package process

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
)

// Linux starts no program with an argument of 128 KiB, and may allow no more for all of them.
const maxArgumentBytes = 64 << 10

// passArguments returns the words for a script's command line, or else the setting that names a file with them in the folder.
func passArguments(args []string, folder string) (words, settings []string, _ error) {
	const pointerBytes = 8
	if all := strings.Join(args, " "); len(all)+pointerBytes*len(args) <= maxArgumentBytes && !strings.Contains(all, "\x00") {
		return args, nil, nil
	}
	path := filepath.Join(folder, "arguments")
	text, _ := json.Marshal(args) // Strings always can be.
	return nil, []string{"REPRISE_SCRIPT_ARGUMENTS=" + path}, os.WriteFile(path, text, 0o600)
}
