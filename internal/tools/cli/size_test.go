package cli

import "testing"

func TestASizeWithACommaIsTakenOnlyIfThatCannotBeADecimalOne(t *testing.T) {
	const refused = 0
	for text, want := range map[string]ByteSize{
		"1.5MB": 1_500_000, "1,500,000": 1_500_000, "1,500 B": 1500, "1,500,000kB": 1_500_000_000,
		"1,5MB": refused, "1,500MB": refused, "1,5": refused, "1,50,0": refused,
	} {
		var got ByteSize
		if err := got.Set(text); got != want || (err != nil) != (want == refused) {
			t.Errorf("%q is %d (%v), want %d", text, got, err, want)
		}
	}
}
