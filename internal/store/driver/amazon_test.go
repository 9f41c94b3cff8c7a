package driver_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/internal/tools/localstore"
)

// This file has what Amazon's S3 and its imitators do, and the local store does not.

// serveBehind puts a handler in front of a local store.
func serveBehind(t *testing.T, front func(w http.ResponseWriter, r *http.Request, local http.Handler)) (endpoint string) {
	local, _ := serve(t, localstore.Config{})
	return serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { front(w, r, local) }))
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprint(w, refusal(code))
}

// mustClaim waits for as long as only a broken build would.
func mustClaim(t *testing.T, b store.Bucket, key string, body [][]byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if result := store.Do(ctx, driver.NewDriver(b, driver.DriverOptions{}), store.Request{Op: store.Claim, Key: key, Body: body}); !result.Won {
		t.Fatalf("the claim of %s was not won: %v", key, result.Err)
	}
}

func TestExpiredCredentialsAreRenewedPastACallThatIsNeverAnswered(t *testing.T) {
	var calls, oldestValid atomic.Int64
	endpoint := serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		if token, _ := strconv.ParseInt(r.Header.Get("X-Amz-Security-Token"), 10, 64); token < oldestValid.Load() {
			refuse(w, http.StatusBadRequest, "ExpiredToken")
			return
		}
		local.ServeHTTP(w, r)
	})
	tokenService := serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		call := calls.Add(1)
		if call == 2 {
			<-t.Context().Done()
		}
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>%d</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, call, time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	}))
	identity := filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(identity, []byte("identity"), 0o600))
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_WEB_IDENTITY_TOKEN_FILE": identity,
		"AWS_ROLE_ARN": "arn:aws:iam::1:role/node", "AWS_ENDPOINT_URL_STS": tokenService,
	} {
		t.Setenv(name, value)
	}
	b := open(t, localURL, endpoint)
	mustClaim(t, b, "before", body("x"))
	oldestValid.Store(2)
	mustClaim(t, b, "after", body("x"))
}

func TestAKeyThatIsRotatedInItsFileIsFound(t *testing.T) {
	var valid atomic.Value
	endpoint := serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		if !strings.Contains(r.Header.Get("Authorization"), valid.Load().(string)) {
			refuse(w, http.StatusForbidden, "InvalidAccessKeyId")
			return
		}
		local.ServeHTTP(w, r)
	})
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	rotate := func(key string) {
		must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id="+key+"\naws_secret_access_key=secret\n"), 0o600))
		valid.Store(key)
	}
	rotate("first-key")
	b := open(t, localURL, endpoint)
	mustClaim(t, b, "before", body("x"))
	rotate("second-key")
	mustClaim(t, b, "after", body("x"))
}

func TestRequestsAreSignedByTheStoresClock(t *testing.T) { signByTheStoresClock(t, nil) }

func TestRequestsAreSignedByTheStoresClockBehindAProxyThatAddsAge(t *testing.T) {
	signByTheStoresClock(t, []string{"0"})
}

func signByTheStoresClock(t *testing.T, age []string) {
	const tolerance = 15 * time.Minute
	var skew atomic.Int64
	local, _ := serve(t, localstore.Config{})
	b := open(t, localURL, serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Age"] = age
		local.SetClockSkew(time.Duration(skew.Load()))
		now := time.Now().Add(time.Duration(skew.Load()))
		if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); now.Sub(signed).Abs() > tolerance {
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
			return
		}
		local.ServeHTTP(w, r)
	})))
	skew.Store(int64(2 * time.Hour))
	must(t, driver.Prove(t.Context(), b))
	skew.Store(int64(-2 * time.Hour))
	mustClaim(t, b, "after the clock jumps", body("x"))
}

func TestTheProofNamesThePermissionIfMissingObjectsGet403(t *testing.T) {
	for advice, denied := range map[string]func(status int) bool{
		"allow s3:ListBucket": func(status int) bool { return status == http.StatusNotFound },
		"may put, get":        func(int) bool { return true },
	} {
		endpoint := serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
			if r.Method == http.MethodGet && !r.URL.Query().Has("list-type") {
				answer := httptest.NewRecorder()
				if local.ServeHTTP(answer, r); denied(answer.Code) {
					refuse(w, http.StatusForbidden, "AccessDenied")
					return
				}
			}
			local.ServeHTTP(w, r)
		})
		wantRefusal(t, driver.Prove(t.Context(), open(t, localURL, endpoint)), advice)
	}
}

func TestABodyThatIsDamagedOnTheWayNeverWins(t *testing.T) {
	server, endpoint := serve(t, localstore.Config{Faults: localstore.Faults{DamagedBodyShare: 0.5}})
	b := open(t, localURL, endpoint)
	must(t, driver.Prove(t.Context(), b))
	parts := [][]byte{[]byte("head"), bytes.Repeat([]byte("a"), 100_000), nil, []byte("tail")}
	for i := range 40 {
		mustClaim(t, b, strconv.Itoa(i), parts)
		if stored, err := b.Get(t.Context(), strconv.Itoa(i), store.Range{}); err != nil || !bytes.Equal(stored, bytes.Join(parts, nil)) {
			t.Fatalf("claim %d was won, and the store holds other bytes: %v", i, err)
		}
	}
	if server.Stats().Sum(localstore.Class{Outcome: localstore.DamagedBody}).Requests == 0 {
		t.Error("no body was damaged")
	}
}

func TestTheProofFindsOutWhatAStoreMakesOfChecksums(t *testing.T) {
	const header = "X-Amz-Checksum-Crc32c"
	for name, c := range map[string]struct {
		status, times int // how puts that have the header are refused
		code          string
		ignores       bool
		sent, checked bool
	}{
		"it checks them":            {sent: true, checked: true},
		"it ignores them":           {ignores: true, sent: true},
		"it does not implement it":  {status: 501, code: "NotImplemented", times: 1000},
		"it calls it invalid":       {status: 400, code: "InvalidArgument", times: 1000},
		"it times out for a moment": {status: 400, code: "RequestTimeout", times: 10, sent: true, checked: true},
	} {
		t.Run(name, func(t *testing.T) {
			var refused atomic.Int64
			var sent atomic.Bool
			b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
				has := r.Header.Get(header) != ""
				if sent.Store(has); has && refused.Add(1) <= int64(c.times) {
					refuse(w, c.status, c.code)
					return
				}
				if c.ignores {
					r.Header.Del(header)
				}
				local.ServeHTTP(w, r)
			}))
			must(t, driver.Prove(t.Context(), b))
			wantListing(t, b, "", "", 1)
			must(t, b.Put(t.Context(), "key", body("x")))
			if checked := b.(remote.Checker).ChecksBodies(); sent.Load() != c.sent || checked != c.checked {
				t.Errorf("a checksum is sent: %v, and checked: %v", sent.Load(), checked)
			}
		})
	}
}
