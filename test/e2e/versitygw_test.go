//go:build versitygw

package e2e

import (
	"context"
	"testing"

	"driftlog/internal/tools/localcluster"
	"driftlog/test/versitygw"
)

func TestGroupsReadAndResumeOnVersitygw(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), patience) // not parallel: Start sets the environment
	defer cancel()
	groupsReadAndResume(ctx, t, localcluster.Config{StoreURL: "s3://" + versitygw.Bucket + "/log", StoreEndpoint: versitygw.Start(t)})
}
