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
	query := req.query
	key := func(name string) string { return strings.TrimPrefix(name, req.name()) }
	encode := func(text string) string { return text }
	if query.Get("encoding-type") == "url" {
		encode = func(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "%2F", "/") }
	}
	result := listResult{
		Namespace:         s3Namespace,
		Name:              req.bucket,
		Prefix:            encode(query.Get("prefix")),
		Delimiter:         encode(query.Get("delimiter")),
		EncodingType:      query.Get("encoding-type"),
		StartAfter:        encode(query.Get("start-after")),
		Marker:            encode(query.Get("marker")),
		ContinuationToken: query.Get("continuation-token"),
		KeyCount:          len(found.objects) + len(found.prefixes),
		IsTruncated:       found.truncated,
	}
	for _, o := range found.objects {
		result.Contents = append(result.Contents,
			listedObject{encode(key(o.name)), o.modified().Format(listingTime), o.etag(), "STANDARD", o.size})
	}
	for _, prefix := range found.prefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, listedPrefix{encode(key(prefix))})
	}
	if found.truncated && query.Has("list-type") {
		result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(key(found.last)))
	} else if found.truncated {
		result.NextMarker = encode(key(found.last))
	}
	return result
}
