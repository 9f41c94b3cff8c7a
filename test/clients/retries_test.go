//go:build clients

package clients

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"
)

var (
	// refusalSeries are the counts, other than 0, of what a node does that makes a producer retry.
	refusalSeries = regexp.MustCompile(`(?m)^driftlog_kafka_(refused_batches|dropped_connections)_total\S* [1-9].*`)
	// retryLine does not match a bare "retry", since Java lists settings such as "retry.backoff.ms".
	retryLine = regexp.MustCompile(`(?im)^.*(retrying|because|disconnect|failed|timed out).*`)
)

// causesOfRetries is for the message of a test that finds events out of order. It tells a retry that a node
// caused from one that the client made by itself. A log's end, which is all that a failed test prints, seldom does.
func (r *rig) causesOfRetries() string {
	const firstLines = 5
	var causes []string
	if r.cluster != nil {
		for _, node := range r.cluster.Running() {
			causes = append(causes, node.Name+": "+refusalsAt(node.HTTPAddr))
		}
	}
	for _, driver := range r.drivers {
		if strings.HasPrefix(driver.name, "producer") {
			lines := retryLine.FindAllString(driver.log.String(), firstLines)
			causes = append(causes, driver.name+": "+listOr(lines, "logged no retry"))
		}
	}
	return strings.Join(causes, "\n")
}

// refusalsAt fails no test, and does not wait long for a node that is frozen.
func refusalsAt(httpAddr string) string {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + httpAddr + "/metrics")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Sprintf("no metrics: %s, %v", response.Status, err)
	}
	return listOr(refusalSeries.FindAllString(string(page), -1), "refused no batch and closed no connection")
}

func listOr(lines []string, none string) string {
	if len(lines) == 0 {
		return none
	}
	return strings.Join(lines, "\n\t")
}
