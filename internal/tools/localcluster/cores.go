package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// AllowedCores lists the cores that this process may use. It finds none on a system without /proc,
// where nothing can be pinned either.
func AllowedCores() (cores []int) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	return cores
}

// PinSelf moves every thread of this process to some cores.
func PinSelf(cores []int) error {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	if output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", list, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}
