package clients

import (
	"fmt"
	"strings"
)

// These are for Java, 2.7 or later, and Librdkafka.

func (c Client) isJava() bool { return strings.HasPrefix(c.Name, "java") }

// WithTLS is the settings that trust the CA in a PEM file.
func (c Client) WithTLS(caFile string) Settings {
	if c.isJava() {
		return Settings{"security.protocol": "SSL", "ssl.truststore.type": "PEM", "ssl.truststore.location": caFile}
	}
	return Settings{"security.protocol": "SSL", "ssl.ca.location": caFile}
}

// WithPassword is the settings for SASL over TLS.
func (c Client) WithPassword(caFile, mechanism, user, password string) Settings {
	settings := c.WithTLS(caFile)
	settings["security.protocol"], settings["sasl.mechanism"] = "SASL_SSL", mechanism
	if !c.isJava() {
		settings["sasl.username"], settings["sasl.password"] = user, password
		return settings
	}
	module := "scram.ScramLoginModule"
	if mechanism == "PLAIN" {
		module = "plain.PlainLoginModule"
	}
	settings["sasl.jaas.config"] = fmt.Sprintf("org.apache.kafka.common.security.%s required username=%q password=%q;", module, user, password)
	return settings
}

const tokenURL = "sasl.oauthbearer.token.endpoint.url"

// WithOIDC is the settings with which a client gets its own tokens, and uses them over TLS.
func (c Client) WithOIDC(caFile, url, clientID, secret string) Settings {
	settings := c.WithTLS(caFile)
	settings["security.protocol"], settings["sasl.mechanism"], settings[tokenURL] = "SASL_SSL", "OAUTHBEARER", url
	if !c.isJava() {
		settings["sasl.oauthbearer.method"], settings["sasl.oauthbearer.client.id"], settings["sasl.oauthbearer.client.secret"] = "oidc", clientID, secret
		return settings
	}
	const classes = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLogin"
	settings["sasl.login.callback.handler.class"] = classes + "CallbackHandler"
	settings["sasl.jaas.config"] = fmt.Sprintf("%sModule required clientId=%q clientSecret=%q;", classes, clientID, secret)
	return settings
}
