package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/admission"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// allowMany adds ACLs that take about 10 MB of the catalog's share, and returns the answer for the last.
func allowMany(t *testing.T, f *accessFlags, user int) error {
	req := kmsg.NewPtrCreateACLsRequest()
	for i := range 8000 {
		req.Creations = append(req.Creations, kmsg.CreateACLsRequestCreation{
			ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: fmt.Sprint(i, strings.Repeat("x", 200)), ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
			Principal: fmt.Sprint("User:", user), Host: "*", Operation: kmsg.ACLOperationRead, PermissionType: kmsg.ACLPermissionTypeAllow,
		})
	}
	resp, err := administer[*kmsg.CreateACLsResponse](t.Context(), f, req)
	if err != nil {
		t.Fatal(err)
	}
	return kerr.ErrorForCode(resp.Results[len(resp.Results)-1].ErrorCode)
}

func mustOpenCatalog(t *testing.T, f *accessFlags) heldCatalog {
	held, err := f.bucket.openCatalog(t.Context(), toBegin)
	if err != nil {
		t.Fatal(err)
	}
	return held
}

func TestACommandAddsNoMoreToABucketThanItsNodesWould(t *testing.T) {
	f, shares := &accessFlags{bucket: bucketFlags{url: "file://" + t.TempDir()}}, admission.SharesOf(128<<20)
	heartbeat := format.Heartbeat{Statement: &format.Statement{ID: 1, RoomBytes: shares.Groups}}
	put := store.Request{Op: store.Put, Class: store.Live, Key: format.HeartbeatKey(1), Body: [][]byte{heartbeat.Encode()}}
	client := mustOpenCatalog(t, f).client
	for user := range 5 {
		if err := store.Do(t.Context(), client, put).Err; err != nil {
			t.Fatal(err)
		}
		if err := allowMany(t, f, user); err != nil && (user == 0 || err != kerr.PolicyViolation) {
			t.Fatal(err)
		}
	}
	if bytes := mustOpenCatalog(t, f).Snapshot().Bytes(); int64(bytes) > shares.Catalog {
		t.Errorf("the catalog takes %d bytes of %d", bytes, shares.Catalog)
	}
}

func TestASmallNodeStartsOnceACommandHasRemovedEnoughFromTheBucket(t *testing.T) {
	f := &accessFlags{bucket: bucketFlags{url: "file://" + t.TempDir()}}
	for user := range 3 {
		if err := allowMany(t, f, user); err != nil {
			t.Fatal(err)
		}
	}
	all := kmsg.DeleteACLsRequestFilter{
		ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny, Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
	}
	if _, err := administer[*kmsg.DeleteACLsResponse](t.Context(), f, &kmsg.DeleteACLsRequest{Filters: []kmsg.DeleteACLsRequestFilter{all}}); err != nil {
		t.Fatal(err)
	}
	small := catalog.New(mustOpenCatalog(t, f).client, func() catalog.Layout { return catalog.Layout{} }, func() {})
	small.MemoryBytes = 1 << 20
	if err := small.Refresh(t.Context()); err != nil {
		t.Error(err)
	}
}
