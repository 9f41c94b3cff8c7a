package auth

import (
	"cmp"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

var errTooManyACLs = Refusal{kerr.PolicyViolation, fmt.Sprintf("a cluster may have %d ACLs", maxACLs)}

func (d *draft) createACLs(req *kmsg.CreateACLsRequest) kmsg.Response {
	resp := kmsg.NewPtrCreateACLsResponse()
	for _, c := range req.Creations {
		acl := format.ACL{
			Principal: c.Principal, Host: c.Host, Resource: c.ResourceType, Pattern: c.ResourcePatternType,
			Name: c.ResourceName, Operation: c.Operation, Permission: c.PermissionType,
		}
		var result kmsg.CreateACLsResponseResult
		result.ErrorCode, result.ErrorMessage = outcome(d.grant(acl))
		resp.Results = append(resp.Results, result)
	}
	return resp
}

func (d *draft) grant(acl format.ACL) error {
	if err := cmp.Or(d.refusal, checkACL(acl), d.policy.checkDenial(acl)); err != nil {
		return err
	}
	if _, exists := d.policy.acls.Get(acl); exists {
		return nil
	}
	if d.policy.acls.Len()+len(d.change.Granted) >= maxACLs {
		return errTooManyACLs
	}
	d.change.Granted = append(d.change.Granted, acl)
	return nil
}

func (d *draft) find(f filter) (found []format.ACL, err error) {
	if err := cmp.Or(d.refusal, checkFilter(f)); err != nil {
		return nil, err
	}
	for acl := range d.policy.acls.Scan {
		if matches(f, acl) {
			found = append(found, acl)
		}
	}
	return found, nil
}

func filterOf(req *kmsg.DescribeACLsRequest) filter {
	return filter{
		ResourceType: req.ResourceType, ResourceName: req.ResourceName, ResourcePatternType: req.ResourcePatternType,
		Principal: req.Principal, Host: req.Host, Operation: req.Operation, PermissionType: req.PermissionType,
	}
}

func (d *draft) describeACLs(req *kmsg.DescribeACLsRequest) kmsg.Response {
	found, err := d.find(filterOf(req))
	resp := kmsg.NewPtrDescribeACLsResponse()
	resp.ErrorCode, resp.ErrorMessage = outcome(err)
	places := map[format.ACL]int{}
	for _, acl := range found {
		resource := format.ACL{Resource: acl.Resource, Pattern: acl.Pattern, Name: acl.Name}
		if _, listed := places[resource]; !listed {
			places[resource] = len(resp.Resources)
			resp.Resources = append(resp.Resources,
				kmsg.DescribeACLsResponseResource{ResourceType: acl.Resource, ResourceName: acl.Name, ResourcePatternType: acl.Pattern})
		}
		listing := &resp.Resources[places[resource]]
		listing.ACLs = append(listing.ACLs, kmsg.DescribeACLsResponseResourceACL{
			Principal: acl.Principal, Host: acl.Host, Operation: acl.Operation, PermissionType: acl.Permission,
		})
	}
	return resp
}

// deleteACLs names an ACL only under the first filter that matches it, which bounds the reply.
func (d *draft) deleteACLs(req *kmsg.DeleteACLsRequest) kmsg.Response {
	resp := kmsg.NewPtrDeleteACLsResponse()
	revoked := map[format.ACL]bool{}
	for _, f := range req.Filters {
		var result kmsg.DeleteACLsResponseResult
		found, err := d.find(f)
		result.ErrorCode, result.ErrorMessage = outcome(err)
		for _, acl := range found {
			if revoked[acl] {
				continue
			}
			revoked[acl], d.change.Revoked = true, append(d.change.Revoked, acl)
			result.MatchingACLs = append(result.MatchingACLs, kmsg.DeleteACLsResponseResultMatchingACL{
				ResourceType: acl.Resource, ResourceName: acl.Name, ResourcePatternType: acl.Pattern,
				Principal: acl.Principal, Host: acl.Host, Operation: acl.Operation, PermissionType: acl.Permission,
			})
		}
		resp.Results = append(resp.Results, result)
	}
	return resp
}
