//go:build versitygw

package driver_test

import (
	"testing"

	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/test/versitygw"
)

func TestVersitygwConforms(t *testing.T) {
	conformS3(t, versitygw.Bucket, versitygw.Start(t))
}

func TestVersitygwExplainsWrongSettings(t *testing.T) {
	endpoint := versitygw.Start(t)
	wantRefusal(t, driver.Prove(t.Context(), open(t, "s3://elsewhere/log", endpoint)), "no bucket")
	for variable, advice := range map[string]string{
		"AWS_ACCESS_KEY_ID":     "check AWS_ACCESS_KEY_ID",
		"AWS_SECRET_ACCESS_KEY": "AWS_SECRET_ACCESS_KEY",
		"AWS_REGION":            "set AWS_REGION",
	} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "eu-west-1")
			wantRefusal(t, driver.Prove(t.Context(), open(t, "s3://"+versitygw.Bucket, endpoint)), advice)
		})
	}
}

func TestVersitygwChecksBodies(t *testing.T) {
	b := open(t, "s3://"+versitygw.Bucket, versitygw.Start(t))
	must(t, driver.Prove(t.Context(), b))
	if !b.(remote.Checker).ChecksBodies() {
		t.Error("it stores a body that does not match its checksum")
	}
}
