package localstore

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func FuzzRequest(f *testing.F) {
	for _, seed := range [][3]string{
		{"PUT /b/k", "If-None-Match: *", "bytes"},
		{"PUT /b/k", "Content-Encoding: aws-chunked", "2;chunk-signature=0\r\nhi\r\n0\r\nx-amz-checksum-crc32:2JMqrA==\r\n\r\n"},
		{"GET /b/key", "Range: bytes=-3", ""},
		{"GET /b?list-type=2&delimiter=e&max-keys=1&encoding-type=url&continuation-token=YQ", "A: b", ""},
		{"POST /b?delete", "A: b", "<Delete><Object><Key>key</Key></Object></Delete>"},
		{"PUT /b/key?uploadId=u&partNumber=1", "A: b", "part"},
		{"POST /b/key?uploadId=u", "A: b", "<C><Part><PartNumber>1</PartNumber><ETag>e</ETag></Part></C>"},
		{"PUT /_admin/faults", "A: b", `{"delay": "1ms..2ms", "kinds": ["put"]}`},
	} {
		f.Add(seed[0], seed[1], []byte(seed[2]))
	}
	f.Fuzz(func(t *testing.T, line, header string, body []byte) {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(line + " HTTP/1.1\r\nHost: h\r\n" + header + "\r\n\r\n")))
		if err != nil {
			return
		}
		r.Body = httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(body)).Body
		server, err := New(Config{})
		must(t, err)
		defer server.Close()
		server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/b/key", strings.NewReader("object")))
		server.uploads.begin(uploadKey{"b/key", "u"})
		must(t, server.uploads.add(uploadKey{"b/key", "u"}, 1, part{"e", &payload{}}))

		w := httptest.NewRecorder()
		if server.ServeHTTP(w, r); w.Code == http.StatusInternalServerError {
			t.Fatalf("bad input is not the store's fault: %s", w.Body)
		}
	})
}

func FuzzFileName(f *testing.F) {
	f.Add("1_2_3_bucket%2Fkey")
	f.Add("1_2_3_")
	f.Fuzz(func(t *testing.T, file string) {
		o, ours := parseFileName(file)
		if !ours {
			return
		}
		if _, fits := escapeName(o.name); fits {
			if again, _ := parseFileName(fileName(o)); again == nil || *again != *o {
				t.Fatalf("%+v came back as %+v", o, again)
			}
		}
	})
}
