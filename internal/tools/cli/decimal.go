package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerType, decimalNumber = regexp.MustCompile(`^u?int\d*(Slice)?$`), regexp.MustCompile(`^([-+]?)0*(\d+)$`)

// A decimal is a flag of whole numbers. Left to itself, pflag takes 010 for 8.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	numbers := strings.Split(strings.ReplaceAll(text, "_", ""), ",")
	for i, number := range numbers {
		if !decimalNumber.MatchString(number) {
			return errors.New("want a whole number, in decimal")
		}
		numbers[i] = decimalNumber.ReplaceAllString(number, "$1$2")
	}
	return d.Value.Set(strings.Join(numbers, ","))
}

// readNumbersInDecimal is for the flags of a command and all below it.
func readNumbersInDecimal(cmd *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(f *pflag.Flag) {
			if integerType.MatchString(f.Value.Type()) {
				f.Value = decimal{f.Value}
			}
		})
	}
	for _, child := range cmd.Commands() {
		readNumbersInDecimal(child)
	}
}
