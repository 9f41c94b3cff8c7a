// Package identity gets access tokens from Microsoft's and Google's usual chains of credentials, by their own libraries.
//
// Only the program imports it, so that the tests of other packages need not link those libraries. Each call builds
// its chain anew: an old one would answer from its cache, and would miss a secret that was rotated in a file.
package identity

import (
	"context"
	"errors"
	"net/http"
	"os"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

const (
	azureScope  = "https://storage.azure.com/.default"
	googleScope = "https://www.googleapis.com/auth/devstorage.read_write"
)

// client has a timeout because some of Google's sources heed no context.
var client = &http.Client{Timeout: store.Patience}

// Azure is a [remote.Chain]: a service principal, a workload identity, a managed identity, and then the logins of Microsoft's tools.
func Azure(ctx context.Context, mayAskMachine bool) (remote.Token, error) {
	credential, err := azureCredential(mayAskMachine)
	if err != nil {
		return remote.Token{}, err
	}
	token, err := credential.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{azureScope}})
	return remote.Token{Text: token.Token, Expires: token.ExpiresOn}, err
}

func azureCredential(mayAskMachine bool) (azcore.TokenCredential, error) {
	options := azcore.ClientOptions{Transport: client}
	switch {
	case mayAskMachine:
		return azidentity.NewDefaultAzureCredential(&azidentity.DefaultAzureCredentialOptions{ClientOptions: options})
	case os.Getenv("AZURE_FEDERATED_TOKEN_FILE") != "":
		return azidentity.NewWorkloadIdentityCredential(&azidentity.WorkloadIdentityCredentialOptions{ClientOptions: options})
	}
	return azidentity.NewEnvironmentCredential(&azidentity.EnvironmentCredentialOptions{ClientOptions: options})
}

// Google is a [remote.Chain]: the file that GOOGLE_APPLICATION_CREDENTIALS names, gcloud's login, and then the machine's service account.
func Google(ctx context.Context, mayAskMachine bool) (remote.Token, error) {
	// With that variable the library looks no further, even if the file is of no use.
	if !mayAskMachine && os.Getenv("GOOGLE_APPLICATION_CREDENTIALS") == "" {
		return remote.Token{}, errors.New("GOOGLE_APPLICATION_CREDENTIALS is not set")
	}
	source, err := google.DefaultTokenSource(context.WithValue(ctx, oauth2.HTTPClient, client), googleScope)
	if err != nil {
		return remote.Token{}, err
	}
	token, err := source.Token()
	if err != nil {
		return remote.Token{}, err
	}
	return remote.Token{Text: token.AccessToken, Expires: token.Expiry}, nil
}
