package s3

import (
	"context"
	"crypto/tls"
	"net/url"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/smithy-go/logging"
)

const (
	defaultRegion = "us-east-1"
	// The credential chain's last link, a cloud machine's metadata service, hangs where there is
	// none, and whoever names an endpoint is seldom on such a machine.
	endpointCredentialsTimeout = 2 * time.Second
)

// An awsChain finds the region and credentials in the usual places.
type awsChain struct {
	metadataService imds.ClientEnableState
	metadataTimeout time.Duration
}

func newAWSChain(endpoint string) (awsChain, error) {
	if endpoint == "" {
		return awsChain{metadataTimeout: store.Patience}, nil
	}
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return awsChain{}, store.Misconfigured("%q is no endpoint: pass --s3-endpoint http://HOST:PORT", endpoint)
	}
	if remote.IsLocal(u) {
		return awsChain{metadataService: imds.ClientDisabled, metadataTimeout: store.Patience}, nil
	}
	return awsChain{metadataTimeout: endpointCredentialsTimeout}, nil
}

func (c awsChain) load(ctx context.Context) (aws.Config, error) {
	// The SDK's cache keeps a caller's deadline from its requests, so they need their own.
	client := awshttp.NewBuildableClient().WithTimeout(store.Patience)
	cfg, err := config.LoadDefaultConfig(ctx,
		config.WithEC2IMDSClientEnableState(c.metadataService), config.WithLogger(logging.Nop{}),
		config.WithDefaultRegion(defaultRegion), config.WithHTTPClient(client),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = client }),
		config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = 0 }))
	return cfg, err
}

// namesASource reports whether the operator has set one up. If not, the chain ends at the metadata service.
func namesASource(cfg aws.Config) bool {
	return !aws.IsCredentialsProvider(cfg.Credentials, (*ec2rolecreds.Provider)(nil))
}

func (c awsChain) firstTimeout(cfg aws.Config) time.Duration {
	if namesASource(cfg) {
		return store.Patience
	}
	return c.metadataTimeout
}

// tlsSettings are those of the SDK's own client, which has read AWS_CA_BUNDLE.
func tlsSettings(cfg aws.Config) *tls.Config {
	if client, ok := cfg.HTTPClient.(*awshttp.BuildableClient); ok {
		return client.GetTransport().TLSClientConfig
	}
	return nil
}

// fetch builds the whole chain anew. Each link of an old one has a cache, which would give the old
// credentials again, or join a call that is never answered. This also finds a key that was rotated in a file.
func (c awsChain) fetch(ctx context.Context) (aws.Credentials, error) {
	cfg, err := c.load(ctx)
	if err != nil {
		return aws.Credentials{}, err
	}
	return cfg.Credentials.Retrieve(ctx)
}
