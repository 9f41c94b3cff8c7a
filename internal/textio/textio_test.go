package textio

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

func TestOnlyAMarkAtTheStartChangesTheBytes(t *testing.T) {
	for saved, want := range map[string]string{
		"":                         "",
		"é":                        "é",
		"\ufeff":                   "",
		"\ufeffé\r\n":              "é\r\n",
		"\xff\xfe\xe9\x00\n\x00":   "é\n",
		"\xfe\xff\x00\xe9\x00\n":   "é\n",
		"a\n\ufeffb":               "a\n\ufeffb",
		"\xff\x00\x80\n\xff\xfe\n": "\xff\x00\x80\n\xff\xfe\n",
		"\ufeff\x80\xff":           "\x80\xff",
	} {
		got, err := io.ReadAll(NewReader(iotest.OneByteReader(strings.NewReader(saved))))
		if err != nil || string(got) != want {
			t.Errorf("%q is read as %q, %v; want %q", saved, got, err, want)
		}
	}
}

func TestAShortFirstLineIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		terminal, keyboard := io.Pipe()
		go io.WriteString(keyboard, "k\n")
		if line, err := bufio.NewReader(NewReader(terminal)).ReadString('\n'); line != "k\n" {
			t.Errorf("read %q, %v", line, err)
		}
	})
}

func TestMalformedUTF16IsAnErrorAfterTheTextBeforeIt(t *testing.T) {
	for input, want := range map[string]string{
		"\xff\xfea\x00b":                        "a",
		"\xff\xfea\x00\x00\xd8":                 "a",
		"\xff\xfe\xfd\xff\x00\xd8b\x00":         "\ufffd",
		"\xfe\xff\xd8\x3d\xde\x00\xdc\x00\x00b": "😀",
	} {
		for _, r := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			if got, err := io.ReadAll(NewReader(r)); string(got) != want || err == nil {
				t.Errorf("%q gives %q, %v", input, got, err)
			}
		}
	}
	if got, err := io.ReadAll(NewReader(strings.NewReader("\xff\xfe\x00\x00a\x00\x00\x00"))); err == nil {
		t.Errorf("UTF-32 gives %q", got)
	}
}
