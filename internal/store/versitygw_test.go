//go:build versitygw

package store_test

import (
	"testing"

	"driftlog/internal/store"
	"driftlog/test/versitygw"
)

func TestVersitygwConforms(t *testing.T) {
	conformS3(t, versitygw.Bucket, versitygw.Start(t))
}

func TestVersitygwExplainsWrongSettings(t *testing.T) {
	endpoint := versitygw.Start(t)
	wantRefusal(t, store.Prove(t.Context(), open(t, "s3://elsewhere/log", endpoint)), "no bucket")
	for variable, advice := range map[string]string{
		"AWS_ACCESS_KEY_ID":     "check AWS_ACCESS_KEY_ID",
		"AWS_SECRET_ACCESS_KEY": "AWS_SECRET_ACCESS_KEY",
		"AWS_REGION":            "set AWS_REGION",
	} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "eu-west-1")
			wantRefusal(t, store.Prove(t.Context(), open(t, "s3://"+versitygw.Bucket, endpoint)), advice)
		})
	}
}

func TestVersitygwChecksBodies(t *testing.T) {
	b := open(t, "s3://"+versitygw.Bucket, versitygw.Start(t))
	must(t, store.Prove(t.Context(), b))
	if !b.(store.Checker).ChecksBodies() {
		t.Error("it stores a body that does not match its checksum")
	}
}
