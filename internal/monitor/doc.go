// Package monitor tells operators what a cluster is doing: nodes' reports and pages of events for the console, groups' lag for /metrics,
// and changes of condition for the log. It changes nothing.
package monitor
