//go:build versitygw

package e2e

import (
	"context"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
	"driftlog/test/versitygw"
)

func TestAnEmptiedBucketIsRebuiltFromItsVersionsOnVersitygw(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), patience) // not parallel: Start sets the environment
	defer cancel()
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	storeURL, endpoint := "s3://"+versitygw.Bucket+"/log", versitygw.Start(t, "--versioning-dir", t.TempDir())
	settings, err := config.LoadDefaultConfig(ctx)
	must(t, err)
	_, err = s3.NewFromConfig(settings, func(o *s3.Options) { o.BaseEndpoint, o.UsePathStyle = &endpoint, true }).PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: new(versitygw.Bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	must(t, err)
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{S3Endpoint: endpoint})
	must(t, err)
	one := localcluster.Config{Nodes: 1, StoreURL: storeURL, StoreEndpoint: endpoint}
	cluster := startCluster(ctx, t, one)
	ledger := createTopic(ctx, t, cluster.Brokers(), "ledger", 2)
	ledger.produce(ctx, cluster.Brokers(), 100)
	leaveOnlyPacks(ctx, t, cluster, bucket)
	must(t, cluster.Stop())
	objects, err := bucket.List(ctx, "", "", 1000)
	must(t, err)
	for _, object := range objects {
		must(t, bucket.Delete(ctx, []string{object.Key}))
	}

	if report := recoverBucket(ctx, t, storeURL, "--s3-endpoint", endpoint, "--reuse-offsets", "--yes"); report.UndeletedPacks == 0 {
		t.Errorf("the report is %+v", report)
	}
	if said, err := exec.CommandContext(ctx, binary, "verify", "--store", storeURL, "--s3-endpoint", endpoint).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
	if events := ledger.audit(ctx, startCluster(ctx, t, one).Brokers()); events != 100 {
		t.Errorf("the ledger has %d events", events)
	}
}
