package s3

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"driftlog/internal/store/remote"
)

// A renewer is an [aws.CredentialsProvider] for which no request waits.
type renewer struct {
	*remote.Renewer[aws.Credentials]
}

func newRenewer(first aws.Credentials, fetch func(context.Context) (aws.Credentials, error), storeNow func() time.Time, opts Options) *renewer {
	source := remote.Source[aws.Credentials]{Fetch: fetch, Now: storeNow, Describe: func(c aws.Credentials) remote.Grant {
		return remote.Grant{Source: c.Source, ID: c.AccessKeyID + c.SessionToken, CanExpire: c.CanExpire, Expires: c.Expires}
	}}
	return &renewer{remote.NewRenewer(first, source, opts.Logger, opts.Metrics)}
}

func (r *renewer) Retrieve(context.Context) (aws.Credentials, error) { return r.Current(), nil }
