package auth

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

var (
	errNoCredential       = Refusal{kerr.ResourceNotFound, "there is no such credential"}
	errRepeatedCredential = Refusal{kerr.DuplicateResource, "the request names this credential more than once"}
	errTooManyCredentials = Refusal{kerr.PolicyViolation, fmt.Sprintf("a cluster may have %d credentials", maxCredentials)}
)

// A userEdit is all that a request does to one user, which happens wholly or not at all.
type userEdit struct {
	forgotten, stored []format.Credential
	mechanisms        []int8
	err               error
}

func (e *userEdit) note(mechanism int8, err error) {
	if slices.Contains(e.mechanisms, mechanism) {
		err = errRepeatedCredential
	} else {
		e.mechanisms = append(e.mechanisms, mechanism)
	}
	e.err = cmp.Or(e.err, err)
}

func (d *draft) alterUsers(req *kmsg.AlterUserSCRAMCredentialsRequest) kmsg.Response {
	resp := kmsg.NewPtrAlterUserSCRAMCredentialsResponse()
	edits := d.editsOf(req)
	for _, user := range slices.Sorted(maps.Keys(edits)) {
		result := kmsg.AlterUserSCRAMCredentialsResponseResult{User: user}
		result.ErrorCode, result.ErrorMessage = outcome(d.edit(user, edits[user]))
		resp.Results = append(resp.Results, result)
	}
	return resp
}

func (d *draft) editsOf(req *kmsg.AlterUserSCRAMCredentialsRequest) map[string]userEdit {
	edits := map[string]userEdit{}
	for _, deletion := range req.Deletions {
		edit, err := edits[deletion.Name], error(nil)
		if _, exists := d.policy.credential(deletion.Name, deletion.Mechanism); !exists {
			err = errNoCredential
		}
		edit.note(deletion.Mechanism, err)
		edit.forgotten = append(edit.forgotten, format.Credential{User: deletion.Name, Mechanism: deletion.Mechanism})
		edits[deletion.Name] = edit
	}
	for _, u := range req.Upsertions {
		c := format.Credential{User: u.Name, Mechanism: u.Mechanism, Iterations: u.Iterations, Salt: slices.Clone(u.Salt)}
		if hash := hashes[u.Mechanism]; hash != nil && len(u.SaltedPassword) == hash().Size() {
			c.StoredKey, c.ServerKey = keysOf(u.Mechanism, u.SaltedPassword)
		}
		edit := edits[u.Name]
		edit.note(u.Mechanism, checkCredential(c))
		edit.stored = append(edit.stored, c)
		edits[u.Name] = edit
	}
	return edits
}

func (d *draft) edit(user string, edit userEdit) error {
	if err := cmp.Or(d.refusal, edit.err); err != nil {
		return err
	}
	if d.policy.credentialsOf(user) == nil && d.policy.credentials.Len()+len(d.change.Stored) >= maxCredentials {
		return errTooManyCredentials
	}
	d.change.Forgotten = append(d.change.Forgotten, edit.forgotten...)
	d.change.Stored = append(d.change.Stored, edit.stored...)
	return nil
}

func (d *draft) describeUsers(req *kmsg.DescribeUserSCRAMCredentialsRequest) kmsg.Response {
	resp := kmsg.NewPtrDescribeUserSCRAMCredentialsResponse()
	resp.ErrorCode, resp.ErrorMessage = outcome(d.refusal)
	var users []string
	for _, user := range req.Users {
		users = append(users, user.Name)
	}
	if users == nil {
		for credential := range d.policy.credentials.Scan {
			users = append(users, credential.User)
		}
	}
	slices.Sort(users)
	for _, user := range slices.Compact(users) {
		result := kmsg.DescribeUserSCRAMCredentialsResponseResult{User: user}
		for _, credential := range d.policy.credentialsOf(user) {
			result.CredentialInfos = append(result.CredentialInfos,
				kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{Mechanism: credential.Mechanism, Iterations: credential.Iterations})
		}
		if result.CredentialInfos == nil {
			result.ErrorCode, result.ErrorMessage = outcome(cmp.Or(d.refusal, error(errNoCredential)))
		}
		resp.Results = append(resp.Results, result)
	}
	return resp
}
