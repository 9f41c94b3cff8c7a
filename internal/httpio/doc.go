// Package httpio bounds the memory and the time that the visitors of a node's HTTP port can take.
package httpio
