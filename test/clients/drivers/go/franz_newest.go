package main

import "github.com/twmb/franz-go/pkg/kgo"

func init() { consumerProtocol = kgo.ServerSideBalancer() }
