// Command failures reads the output of a make target, and prints in a few lines why it failed.
//
// Parallel tests interleave their output, and go on logging after an assertion has failed, so the end of a log seldom has the reason.
// It runs in the repository's root, since it tells an assertion from a remark by the line of source that printed it.
package main

import (
	"fmt"
	"io"
	"log"
	"os"
)

func main() {
	output, err := io.ReadAll(os.Stdin)
	if err != nil {
		log.Fatal(err)
	}
	remarks, err := findRemarks(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	for _, line := range explain(string(output), remarks) {
		fmt.Printf("%.*s\n", maxLineLength, line)
	}
}
