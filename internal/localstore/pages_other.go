//go:build !linux

package localstore

func preferHugePages([]byte) {}
