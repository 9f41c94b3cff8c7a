package localstore

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"
)

const listingTime = "2006-01-02T15:04:05.000Z"

// A listResult serves ListObjectsV2, and the older ListObjects that boto3's resources still call.
type listResult struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Namespace             string   `xml:"xmlns,attr"`
	Name, Prefix          string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	Marker, NextMarker    string `xml:",omitempty"`
	KeyCount, MaxKeys     int
	IsTruncated           bool
	Contents              []listedObject
	CommonPrefixes        []listedPrefix
}

type listedObject struct {
	Key, LastModified, ETag, StorageClass string
	Size                                  int64
}

type listedPrefix struct{ Prefix string }

func (s *Server) listObjects(req *request) (*answer, error) {
	query, root := req.query, req.name()
	limit, badLimit := strconv.ParseUint(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeysPerCall)), 10, 31)
	resume, badToken := base64.RawURLEncoding.DecodeString(query.Get("continuation-token"))
	if badLimit != nil || badToken != nil || !utf8.ValidString(query.Get("delimiter")) {
		return nil, errInvalidArgument.saying("The max-keys, continuation-token or delimiter is not valid.")
	}
	after := cmp.Or(string(resume), query.Get("start-after"), query.Get("marker"))
	found := s.objects.list(root+query.Get("prefix"), query.Get("delimiter"), root+after, min(int(limit), maxKeysPerCall))
	result := describePage(req, found)
	result.MaxKeys = int(limit)
	return xmlAnswer(http.StatusOK, result), nil
}

func describePage(req *request, found page) listResult {
	key := func(name string) string { return strings.TrimPrefix(name, req.name()) }
	result := listResult{IsTruncated: found.truncated}
	for _, o := range found.objects {
		result.Contents = append(result.Contents, listedObject{key(o.name), o.modified().Format(listingTime), o.etag(), "STANDARD", o.size})
	}
	for _, prefix := range found.prefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, listedPrefix{key(prefix)})
	}
	result.describe(req, key(found.last))
	return result
}

// describe completes a result that has its entries, of which this is the last.
func (l *listResult) describe(req *request, last string) {
	query := req.query
	encode := func(text string) string { return text }
	if query.Get("encoding-type") == "url" {
		encode = func(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "%2F", "/") }
	}
	l.Namespace, l.Name, l.KeyCount = s3Namespace, req.bucket, len(l.Contents)+len(l.CommonPrefixes)
	l.Prefix, l.Delimiter = encode(query.Get("prefix")), encode(query.Get("delimiter"))
	l.StartAfter, l.Marker = encode(query.Get("start-after")), encode(query.Get("marker"))
	l.EncodingType, l.ContinuationToken = query.Get("encoding-type"), query.Get("continuation-token")
	for i, o := range l.Contents {
		l.Contents[i].Key = encode(o.Key)
	}
	for i, p := range l.CommonPrefixes {
		l.CommonPrefixes[i].Prefix = encode(p.Prefix)
	}
	if l.IsTruncated && query.Has("list-type") {
		l.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last))
	} else if l.IsTruncated {
		l.NextMarker = encode(last)
	}
}
