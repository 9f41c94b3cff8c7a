package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// These name flags' annotations.
const neverEmpty, together, oneOf, fromVariable, noVariable = "never-empty", "together", "one-of", "from-variable", "no-variable"

// NeverEmpty marks flags that say what a command acts on. An empty value, as from an unset shell variable,
// is then an error, where it would otherwise mean everything, or something else.
func NeverEmpty(flags *pflag.FlagSet, names ...string) { annotate(flags, neverEmpty, names) }

// NoVariable marks flags that the environment never supplies, since their variables mean something else to another command.
func NoVariable(flags *pflag.FlagSet, names ...string) { annotate(flags, noVariable, names) }

// Together marks flags that answer one question. If the command line has any of them, the environment supplies none.
func Together(flags *pflag.FlagSet, names ...string) { annotate(flags, together, names) }

// OneOf is [Together] for flags of which only one may have a value.
func OneOf(flags *pflag.FlagSet, names ...string) {
	Together(flags, names...)
	annotate(flags, oneOf, names)
}

func annotate(flags *pflag.FlagSet, annotation string, names []string) {
	for _, name := range names {
		if err := flags.SetAnnotation(name, annotation, names); err != nil {
			panic(err)
		}
	}
}

// FlagsFromEnvironment fills in the flags that the command line left out, and then refuses what is empty or ambiguous.
func FlagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	var open []*pflag.Flag
	givenAs := map[string]string{}
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed {
			givenAs[f.Name] = "--" + f.Name
		} else if f.Annotations[noVariable] == nil && !slices.ContainsFunc(f.Annotations[together], flags.Changed) {
			open = append(open, f)
		}
	})
	for _, f := range open {
		variable := "DRIFTLOG_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, set := os.LookupEnv(variable); set {
			if err := flags.Set(f.Name, value); err != nil {
				return fmt.Errorf("%s: %w", variable, err)
			}
			givenAs[f.Name] = variable
			annotate(flags, fromVariable, []string{f.Name})
		}
	}
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed && err == nil {
			err = checkGiven(flags, f, givenAs)
		}
	})
	return err
}

// OnCommandLine reports whether a flag was given, and not by its variable.
func OnCommandLine(flags *pflag.FlagSet, name string) bool {
	return flags.Changed(name) && flags.Lookup(name).Annotations[fromVariable] == nil
}

func checkGiven(flags *pflag.FlagSet, f *pflag.Flag, givenAs map[string]string) error {
	if f.Annotations[neverEmpty] != nil && isEmpty(f) {
		return fmt.Errorf("%s is empty; give it a value, or leave it out", givenAs[f.Name])
	}
	for _, name := range f.Annotations[oneOf] {
		if other := flags.Lookup(name); other != f && other.Changed && !isEmpty(f) && !isEmpty(other) {
			return fmt.Errorf("%s does not go with %s; pass only one of --%s and --%s, which then outranks the environment", givenAs[f.Name], givenAs[name], f.Name, name)
		}
	}
	return nil
}

func isEmpty(f *pflag.Flag) bool {
	values := []string{f.Value.String()}
	if list, ok := f.Value.(pflag.SliceValue); ok {
		values = list.GetSlice()
	}
	return len(values) == 0 || slices.Contains(values, "")
}
