package localstore

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
)

const s3Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// An s3Error is an answer other than success, in S3's terms.
type s3Error struct {
	status        int
	code, message string
}

func (e s3Error) Error() string { return e.code + ": " + e.message }

func (e s3Error) saying(message string) s3Error {
	e.message = message
	return e
}

var (
	errBadDigest          = s3Error{400, "BadDigest", "The body does not match its checksum."}
	errEntityTooLarge     = s3Error{400, "EntityTooLarge", "A body may hold 5 GiB at most."}
	errEntityTooSmall     = s3Error{400, "EntityTooSmall", "Every part but the last must hold 5 MiB or more."}
	errIncompleteBody     = s3Error{400, "IncompleteBody", "The body is not as long as it was declared to be."}
	errInvalidArgument    = s3Error{400, "InvalidArgument", "An argument is not valid."}
	errInvalidBucketName  = s3Error{400, "InvalidBucketName", "A bucket's name may hold 63 bytes at most."}
	errInvalidPart        = s3Error{400, "InvalidPart", "A part was not uploaded, or has another ETag."}
	errInvalidPartOrder   = s3Error{400, "InvalidPartOrder", "Parts must be named in ascending order."}
	errKeyTooLong         = s3Error{400, "KeyTooLongError", "A key may hold 1,024 bytes at most."}
	errMalformedXML       = s3Error{400, "MalformedXML", "The body is not the document that this call takes."}
	errInvalidAccessKey   = s3Error{403, "InvalidAccessKeyId", "The store does not know this access key id."}
	errNoSuchBucket       = s3Error{404, "NoSuchBucket", "The bucket does not exist."}
	errNoSuchKey          = s3Error{404, "NoSuchKey", "The key does not exist."}
	errNoSuchUpload       = s3Error{404, "NoSuchUpload", "The upload does not exist."}
	errConflict           = s3Error{409, "ConditionalRequestConflict", "An injected conflict. Try again."}
	errPreconditionFailed = s3Error{412, "PreconditionFailed", "A condition of the request does not hold."}
	errInvalidRange       = s3Error{416, "InvalidRange", "The range starts past the end of the object."}
	errKeyBusy            = s3Error{429, "SlowDown", "The key is over the rate limit for object mutation."}
	errInternal           = s3Error{500, "InternalError", "An injected error. Try again."}
	errNotImplemented     = s3Error{501, "NotImplemented", "The local store does not serve this call."}
	errSlowDown           = s3Error{503, "SlowDown", "The request rate is over the limit."}
)

// An answer is fixed when its request is applied, and sent later.
type answer struct {
	status int
	header http.Header
	// The body is either a document or a range of a content.
	document       []byte
	content        content
	offset, length int64
}

func emptyAnswer(status int) *answer { return &answer{status: status, header: http.Header{}} }

func xmlAnswer(status int, document any) *answer {
	encoded, err := xml.Marshal(document)
	if err != nil {
		panic(err) // documents are our own types
	}
	a := emptyAnswer(status)
	a.document = append([]byte(xml.Header), encoded...)
	a.header.Set("Content-Type", "application/xml")
	a.header.Set("Content-Length", strconv.Itoa(len(a.document)))
	return a
}

func errorAnswer(err error) *answer {
	e, known := errors.AsType[s3Error](err)
	if !known {
		e = errInternal.saying(err.Error())
	}
	type Error struct{ Code, Message string }
	return xmlAnswer(e.status, Error{e.code, e.message})
}

func (a *answer) send(w http.ResponseWriter) {
	for name, values := range a.header {
		w.Header()[name] = values
	}
	w.WriteHeader(a.status)
	// After an error the body is shorter than declared, and so the connection is closed.
	if a.content != nil {
		_ = a.content.writeRange(w, a.offset, a.length)
	} else {
		_, _ = w.Write(a.document)
	}
}

func (a *answer) free() {
	if a.content != nil {
		a.content.free()
	}
}
