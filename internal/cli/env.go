package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
)

const envAnnotation = "env"

// setEnvName gives a flag another variable, where the usual one means something else to the agent.
func setEnvName(flags *pflag.FlagSet, flag, name string) {
	flags.Lookup(flag).Annotations = map[string][]string{envAnnotation: {name}}
}

// flagsFromEnv sets each flag that was not given from its variable, unless that is empty.
func flagsFromEnv(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(f *pflag.Flag) {
		name := "PEERSTAT_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if other := f.Annotations[envAnnotation]; other != nil {
			name = other[0]
		}
		value := strings.TrimSpace(os.Getenv(name))
		if f.Changed || value == "" || f.Name == "help" || f.Name == "version" {
			return
		}
		if err := flags.Set(f.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
	})
	return errors.Join(errs...)
}
