package main

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
)

func TestAMadeUpPasswordIsShownWheneverItMayHaveBeenSet(t *testing.T) {
	for outcome, shown := range map[error]bool{
		nil:                    true,
		unknownOutcome{io.EOF}: true,
		errorOf(kerr.RequestTimedOut.Code, new("the store is silent")): true,
		errorOf(kerr.ClusterAuthorizationFailed.Code, nil):             false,
		errors.New("no cluster answers"):                               false,
	} {
		var out bytes.Buffer
		cmd := &cobra.Command{}
		cmd.SetOut(&out)
		if err := addAccessFlags(cmd).reportMadeUp("ann", "sesame", outcome); !errors.Is(err, outcome) || strings.Contains(out.String(), "sesame") != shown {
			t.Errorf("after %v it printed %q, and returned %v", outcome, &out, err)
		}
	}
}
