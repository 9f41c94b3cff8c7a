package auth

import "github.com/twmb/franz-go/pkg/kmsg"

// Extent is how many users, ACLs or quotas the answer to a request may list beyond those that it names, and the bytes of their names.
func (p *Policy) Extent(req kmsg.Request) (items, bytes int) {
	switch req := req.(type) {
	case *kmsg.DescribeACLsRequest:
		return p.extentOf(filterOf(req))
	case *kmsg.DeleteACLsRequest:
		for _, f := range req.Filters {
			if items < p.acls.Len() { // none is listed twice
				matched, matchedBytes := p.extentOf(f)
				items, bytes = items+matched, bytes+matchedBytes
			}
		}
	case *kmsg.DescribeClientQuotasRequest:
		for q := range p.quotas.Each {
			if matchesEntity(req, q.Entity) {
				items, bytes = items+1, bytes+len(q.Entity.User.Text)+len(q.Entity.ClientID.Text)
			}
		}
	case *kmsg.DescribeUserSCRAMCredentialsRequest:
		if len(req.Users) == 0 {
			for credential := range p.credentials.Scan {
				items, bytes = items+1, bytes+len(credential.User)
			}
		}
	}
	return items, bytes
}

func (p *Policy) extentOf(f filter) (items, bytes int) {
	for acl := range p.acls.Scan {
		if matches(f, acl) {
			items, bytes = items+1, bytes+len(acl.Principal)+len(acl.Host)+len(acl.Name)
		}
	}
	return items, bytes
}
