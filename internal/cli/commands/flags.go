package commands

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	wholeNumberType = regexp.MustCompile(`^u?int[0-9]*$`)
	leadingZeros    = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)
)

// decimal is a flag's whole number. pflag alone reads 010 as octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

// readDecimals makes a leading zero mean nothing in the flags of a command, and of all below it.
func readDecimals(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if wholeNumberType.MatchString(flag.Value.Type()) {
				flag.Value = decimal{flag.Value}
			}
		})
	}
	for _, child := range command.Commands() {
		readDecimals(child)
	}
}
