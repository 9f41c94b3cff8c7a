package cli

import (
	"fmt"
	"testing"

	"github.com/spf13/cobra"
)

func TestNumbersInFlagsAndVariablesAreDecimal(t *testing.T) {
	const refused = "refused"
	for given, want := range map[string]string{"010": "[10] 10", "08,000,-01,1_000": "[8 0 -1 1000] 10", "0x10": refused, "1,,2": refused} {
		t.Setenv("DRIFTLOG_NUM", "010")
		root, trim, got := &cobra.Command{Use: "root"}, &cobra.Command{Use: "trim"}, refused
		count, partitions := root.PersistentFlags().Uint64("num", 0, ""), trim.Flags().Int32SliceP("partitions", "p", nil, "")
		trim.Run = func(*cobra.Command, []string) { got = fmt.Sprint(*partitions, *count) }
		root.AddCommand(trim)
		root.SetArgs([]string{"trim", "-p", given})
		if err := Root(root).Execute(); got != want || (err != nil) != (want == refused) {
			t.Errorf("-p %s is read as %s, and not %s: %v", given, got, want, err)
		}
	}
}
