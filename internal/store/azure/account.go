package azure

import (
	"cmp"
	"encoding/base64"
	"net/url"
	"os"
	"regexp"
	"strings"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// An account is a storage account, as the variables of Microsoft's command line describe it. With neither key nor signature, it takes tokens.
type account struct {
	name      string
	endpoint  *url.URL
	key       []byte
	signature url.Values // a shared access signature
}

// The name becomes part of a host's, to which credentials are sent.
var accountName = regexp.MustCompile(`^[a-z0-9]{3,24}$`)

// findAccount repeats no value in an error, since any may be a secret in the wrong variable.
func findAccount(endpoint string) (a account, err error) {
	settings := connectionString(os.Getenv("AZURE_STORAGE_CONNECTION_STRING"))
	if len(settings) == 0 {
		settings = map[string]string{
			"accountname": os.Getenv("AZURE_STORAGE_ACCOUNT"), "accountkey": os.Getenv("AZURE_STORAGE_KEY"), "sharedaccesssignature": os.Getenv("AZURE_STORAGE_SAS_TOKEN"),
		}
	}
	a.name, endpoint = settings["accountname"], cmp.Or(endpoint, settings["blobendpoint"])
	if a.key, err = base64.StdEncoding.DecodeString(settings["accountkey"]); err != nil {
		return a, store.Misconfigured("the account's key is not base64: check AZURE_STORAGE_KEY or AZURE_STORAGE_CONNECTION_STRING")
	}
	if !accountName.MatchString(a.name) && (endpoint == "" || len(a.key) > 0) {
		return a, store.Misconfigured("no storage account: set AZURE_STORAGE_ACCOUNT, or a connection string's AccountName, to its 3 to 24 small letters and digits")
	}
	if text := strings.TrimPrefix(strings.TrimSpace(settings["sharedaccesssignature"]), "?"); text != "" && len(a.key) == 0 {
		if a.signature, err = url.ParseQuery(text); err != nil || !a.signature.Has("sig") {
			return a, store.Misconfigured("the shared access signature is no query with a sig: check AZURE_STORAGE_SAS_TOKEN or AZURE_STORAGE_CONNECTION_STRING")
		}
	}
	usual := cmp.Or(settings["defaultendpointsprotocol"], "https") + "://" + a.name + ".blob." + cmp.Or(settings["endpointsuffix"], "core.windows.net")
	a.endpoint, err = remote.ParseEndpoint(cmp.Or(endpoint, usual))
	if err == nil && a.signature != nil { // unlike a key, it is sent as it is
		err = remote.KeepsSecret(a.endpoint, "a shared access signature")
	}
	return a, err
}

// connectionString has its names in small letters.
func connectionString(text string) map[string]string {
	settings := map[string]string{}
	for setting := range strings.SplitSeq(text, ";") {
		if name, value, _ := strings.Cut(strings.TrimSpace(setting), "="); name != "" {
			settings[strings.ToLower(name)] = value
		}
	}
	return settings
}
