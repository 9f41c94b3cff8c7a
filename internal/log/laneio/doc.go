// Package laneio is the shell around packages lane, chores and fold in a node: the locks, goroutines
// and timers. It decides when things are done, and never what is committed or answered.
//
//	lane.go      [Lane] is one epoch, and read.go how it is read
//	owned.go     the lanes that a node owns
//	schedule.go  runs its chores, and watch.go reports on them; recaller.go is for its producers
package laneio
