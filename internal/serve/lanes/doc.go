// Package lanes runs the lanes that a node follows or owns. Package roles decides each step, and this one gives it goroutines and timers.
//
// A [Follower] follows a lane until it takes it over. An [Owner] then serves it until its epoch ends.
package lanes
