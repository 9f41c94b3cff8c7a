package main

import (
	"testing"

	"github.com/spf13/pflag"

	"driftlog/internal/tools/cli"
)

func TestAFlagOutranksTheVariableOfAnotherThatAnswersTheSameQuestion(t *testing.T) {
	for _, c := range []struct{ variable, flag, other, want string }{
		{"DRIFTLOG_S3_ENDPOINT", "store-endpoint", "s3-endpoint", "typed"},
		{"DRIFTLOG_STORE_ENDPOINT", "s3-endpoint", "store-endpoint", "typed"},
		{"DRIFTLOG_TOKEN_FILE", "user", "token-file", ""},
		{"DRIFTLOG_USER", "token-file", "user", ""},
	} {
		t.Run(c.variable, func(t *testing.T) {
			t.Setenv(c.variable, "inherited")
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			new(bucketFlags).add(flags, "")
			new(securityFlags).add(flags)
			if err := flags.Parse([]string{"--" + c.flag, "typed"}); err != nil {
				t.Fatal(err)
			}
			err := cli.FlagsFromEnvironment(flags)
			if got, _ := flags.GetString(c.other); err != nil || got != c.want {
				t.Errorf("beside --%s, --%s is %q (%v)", c.flag, c.other, got, err)
			}
		})
	}
}
