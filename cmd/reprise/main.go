// Reprise runs hybrid jobs on reserved device time, and replays any run exactly.
package main

import (
	"os"

	"github.com/reprise-grid/reprise/internal/cli/commands"
)

func main() { os.Exit(commands.Main(os.Args[1:])) }
