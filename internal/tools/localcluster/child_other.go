//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

// startChild leaves the child in its parent's process group, so that it ends with the terminal:
// only Linux can tie a child's life to its parent's.
func startChild(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("pinning to cores needs Linux")
	}
	return cmd.Start()
}
