// Reprise runs hybrid jobs on reserved device time, and replays any run exactly.
package main

import (
	"os"

	"github.com/reprise-grid/reprise/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
