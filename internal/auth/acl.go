package auth

import (
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

type (
	Operation    = kmsg.ACLOperation
	ResourceType = kmsg.ACLResourceType
)

const (
	Read            = kmsg.ACLOperationRead
	Write           = kmsg.ACLOperationWrite
	Create          = kmsg.ACLOperationCreate
	Delete          = kmsg.ACLOperationDelete
	Alter           = kmsg.ACLOperationAlter
	Describe        = kmsg.ACLOperationDescribe
	DescribeConfigs = kmsg.ACLOperationDescribeConfigs
	AlterConfigs    = kmsg.ACLOperationAlterConfigs
	IdempotentWrite = kmsg.ACLOperationIdempotentWrite
)

const (
	// Wildcard stands for every host, and as a literal name for every resource.
	Wildcard   = "*"
	userPrefix = "User:"
	everyUser  = userPrefix + Wildcard

	literal  = kmsg.ACLResourcePatternTypeLiteral
	prefixed = kmsg.ACLResourcePatternTypePrefixed
	allow    = kmsg.ACLPermissionTypeAllow
	deny     = kmsg.ACLPermissionTypeDeny

	// maxNameBytes bounds the names of users, principals, hosts and resources in the catalog.
	maxNameBytes = 1024
)

// A Resource is what an operation is done to.
type Resource struct {
	Type ResourceType
	Name string
}

// Cluster has the name that Kafka gives every cluster.
var Cluster = Resource{kmsg.ACLResourceTypeCluster, "kafka-cluster"}

// auditLog is read only by super users and by grants that spell its name, and changed by nobody.
var auditLog = Topic(format.AuditTopic)

// possibleOn is the most that anyone may do to a resource.
func possibleOn(r Resource) Operations {
	if r == auditLog {
		return 1<<Read | 1<<Describe | 1<<DescribeConfigs
	}
	return everyOperation
}

func Topic(name string) Resource { return Resource{kmsg.ACLResourceTypeTopic, name} }
func Group(name string) Resource { return Resource{kmsg.ACLResourceTypeGroup, name} }

// TransactionalID is what a producer needs Write on, to run transactions.
func TransactionalID(name string) Resource {
	return Resource{kmsg.ACLResourceTypeTransactionalId, name}
}

// Principal is what ACLs call a user, or the subject of a certificate. It may be that already.
func Principal(name string) string { return userPrefix + strings.TrimPrefix(name, userPrefix) }

// Operations has a bit for each Operation, as Kafka's "authorized operations" have.
type Operations int32

const everyOperation Operations = -1

func (o Operations) Has(op Operation) bool { return o&(1<<op) != 0 }

// meaningful is the operations that each type of resource has.
var meaningful = map[ResourceType]Operations{
	kmsg.ACLResourceTypeTopic:           1<<Read | 1<<Write | 1<<Create | 1<<Delete | 1<<Alter | 1<<Describe | 1<<DescribeConfigs | 1<<AlterConfigs,
	kmsg.ACLResourceTypeGroup:           1<<Read | 1<<Delete | 1<<Describe | 1<<DescribeConfigs | 1<<AlterConfigs,
	kmsg.ACLResourceTypeTransactionalId: 1<<Write | 1<<Describe,
	kmsg.ACLResourceTypeCluster: 1<<Create | 1<<Alter | 1<<Describe | 1<<DescribeConfigs | 1<<AlterConfigs |
		1<<IdempotentWrite | 1<<kmsg.ACLOperationClusterAction,
}

// operationsOf is what an ACL allows or denies. Only allowing implies anything more.
func operationsOf(acl format.ACL) Operations {
	named := Operations(1) << acl.Operation
	switch op := acl.Operation; {
	case op == kmsg.ACLOperationAll:
		return everyOperation
	case acl.Permission == deny:
		return named
	case op == Read || op == Write || op == Delete || op == Alter:
		return named | 1<<Describe
	case op == AlterConfigs:
		return named | 1<<DescribeConfigs
	}
	return named
}

func covers(acl format.ACL, name string) bool {
	if acl.Pattern == prefixed {
		return strings.HasPrefix(name, acl.Name)
	}
	return acl.Name == name || acl.Name == Wildcard
}

// operations is what some ACL allows and none denies.
func (p *Policy) operations(who identity, r Resource) Operations {
	var allowed, denied Operations
	for acl := range p.aclsOn(who, r) {
		if acl.Permission == deny {
			denied |= operationsOf(acl)
		} else if r != auditLog || acl.Pattern == literal && acl.Name == r.Name {
			allowed |= operationsOf(acl)
		}
	}
	return allowed &^ denied & possibleOn(r)
}

// allowsSome reports whether there could be a resource of the type on which the operation is allowed.
func (p *Policy) allowsSome(who identity, op Operation, resource ResourceType) bool {
	var examples []string
	for acl := range p.aclsOf(who, resource) {
		if acl.Permission != allow || !operationsOf(acl).Has(op) {
			continue
		}
		if acl.Pattern == prefixed {
			acl.Name += Wildcard // past a denial of the prefix itself as a literal
		}
		examples = append(examples, acl.Name)
	}
	for _, name := range examples {
		if p.operations(who, Resource{resource, name}).Has(op) {
			return true
		}
	}
	return false
}

func checkACL(acl format.ACL) error {
	kind, name, _ := strings.Cut(acl.Principal, ":")
	switch {
	case acl.Resource < kmsg.ACLResourceTypeTopic || acl.Resource > kmsg.ACLResourceTypeUser:
		return invalid("an ACL needs a type of resource")
	case acl.Pattern != literal && acl.Pattern != prefixed:
		return invalid("an ACL's pattern is literal or prefixed")
	case acl.Operation < kmsg.ACLOperationAll || acl.Operation > kmsg.ACLOperationDescribeTokens:
		return invalid("an ACL needs an operation")
	case acl.Permission != allow && acl.Permission != deny:
		return invalid("an ACL allows or denies")
	case kind == "" || name == "":
		return invalid("a principal is written User:NAME")
	case acl.Name == "" || acl.Host == "" || max(len(acl.Name), len(acl.Host), len(acl.Principal)) > maxNameBytes:
		return invalid(fmt.Sprintf("an ACL's resource name, principal and host have 1 to %d bytes", maxNameBytes))
	case acl.Resource == Cluster.Type && acl.Name != Cluster.Name:
		return invalid("the cluster's name is " + Cluster.Name)
	}
	return nil
}

func invalid(reason string) error { return Refusal{kerr.InvalidRequest, reason} }

// A filter picks ACLs to describe or to delete. Nil and "any" match everything.
type filter = kmsg.DeleteACLsRequestFilter

func checkFilter(f filter) error {
	if f.ResourceType == 0 || f.ResourcePatternType == 0 || f.Operation == 0 || f.PermissionType == 0 {
		return invalid("the filter has an unknown part")
	}
	return nil
}

func matches(f filter, acl format.ACL) bool {
	is := func(wanted *string, text string) bool { return wanted == nil || *wanted == text }
	var named bool
	if f.ResourcePatternType == kmsg.ACLResourcePatternTypeMatch {
		named = f.ResourceName == nil || covers(acl, *f.ResourceName)
	} else {
		named = is(f.ResourceName, acl.Name) && (f.ResourcePatternType == kmsg.ACLResourcePatternTypeAny || f.ResourcePatternType == acl.Pattern)
	}
	return named && is(f.Principal, acl.Principal) && is(f.Host, acl.Host) &&
		(f.ResourceType == kmsg.ACLResourceTypeAny || f.ResourceType == acl.Resource) &&
		(f.Operation == kmsg.ACLOperationAny || f.Operation == acl.Operation) &&
		(f.PermissionType == kmsg.ACLPermissionTypeAny || f.PermissionType == acl.Permission)
}
