package azure

import (
	"context"
	"encoding/xml"
	"errors"
	"net/url"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// Versioning goes by the answer to the last put, so there must have been one. The setting itself is not shown to the account's clients.
func (b *Bucket) Versioning(context.Context) (remote.Versioning, error) {
	if b.keepsVersions.Load() {
		return remote.VersioningOn, nil
	}
	return "", nil
}

func (b *Bucket) LifecycleRules(context.Context) ([]remote.LifecycleRule, error) {
	return nil, errors.New("only Azure's management API shows them")
}

// SoftDelete makes a [remote.SoftDeleter].
func (b *Bucket) SoftDelete(ctx context.Context) (time.Duration, error) {
	var service struct {
		XMLName xml.Name `xml:"StorageServiceProperties"`
		Enabled bool     `xml:"DeleteRetentionPolicy>Enabled"`
		Days    int      `xml:"DeleteRetentionPolicy>Days"`
	}
	err := b.describe(ctx, "", url.Values{"restype": {"service"}, "comp": {"properties"}}, &service)
	if errors.Is(err, store.ErrMisconfigured) {
		return 0, errors.New("that takes the right to read the properties of the account's blob service")
	} else if err != nil || !service.Enabled {
		return 0, err
	}
	return time.Duration(service.Days) * 24 * time.Hour, nil
}
