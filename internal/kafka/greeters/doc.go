// Package greeters keeps in the store which of the oldest clients have greeted a broker, so that its next process knows them too.
package greeters
