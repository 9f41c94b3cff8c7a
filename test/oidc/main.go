// Command oidc runs a provider for the trial in README.md. It gives anyone a token in any name, and so listens only on loopback.
package main

import (
	"log"
	"net/http"
	"time"

	"driftlog/internal/oidc/localoidc"
)

const address = "127.0.0.1:8090"

func main() {
	log.Fatal(http.ListenAndServe(address, localoidc.New("http://"+address, 5*time.Minute)))
}
