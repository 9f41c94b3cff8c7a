package localcluster

import (
	"context"
	"path/filepath"
	"testing"
	"time"
)

func TestAProcessThatIsStillStartingDoesNotOutliveItsSupervisor(t *testing.T) {
	p := &Process{Options: Options{Binary: "sleep"}, Name: "never ready", LogPath: filepath.Join(t.TempDir(), "log"), args: []string{"600"}}
	defer p.Kill()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for !p.Running() && ctx.Err() == nil {
			time.Sleep(readyPoll)
		}
		stop()
	}()
	p.supervise(ctx, func(error) {})
	if p.Pid() == 0 || p.Running() {
		t.Errorf("process %d: running is %v", p.Pid(), p.Running())
	}
}
