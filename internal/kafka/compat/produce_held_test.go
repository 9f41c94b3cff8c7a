package compat

import (
	"os"
	"strings"
	"testing"
)

func TestTheManualGivesEachCureInTheSameWords(t *testing.T) {
	page, err := os.ReadFile("../../../docs/clients.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, cure := range []Cure{LargerBatches, MorePartitions, MoreBrokers} {
		if !strings.Contains(string(page), "| "+cure.Advice+" |") || !strings.Contains(cure.Advice, cure.Setting+"=") {
			t.Errorf("%+v is not in the manual, or does not name its setting", cure)
		}
	}
}
