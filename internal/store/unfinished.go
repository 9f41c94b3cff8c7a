package store

import (
	"fmt"
	"strings"
)

// A listing or a bulk delete can succeed in part. Its attempt then says what is left, and [Call] asks for only that.

// A ShortPage is the error that comes with a page which has too few objects, and is not the last.
// S3 stops after scanning about a thousand entries, so a run of delete markers gives page after page with none.
type ShortPage struct {
	// Cursor is what to list after, in place of a key.
	Cursor string
}

func (*ShortPage) Error() string { return "the listing goes on in another page" }

// No key begins with cursorSign, and no token has it: XML cannot carry it.
const cursorSign = "\x00"

// Cursor names a place in a listing by a key as it is stored, and by the store's own token if it gave one.
func Cursor(after, token string) string { return cursorSign + token + cursorSign + after }

// ParseCursor undoes [Cursor]. It returns a plain key as it is.
func ParseCursor(cursor string) (after, token string, isCursor bool) {
	if after, isCursor = strings.CutPrefix(cursor, cursorSign); isCursor {
		token, after, _ = strings.Cut(after, cursorSign)
	}
	return after, token, isCursor
}

// Undeleted is the error of a bulk delete for which the store has named the keys that failed. The others are gone.
type Undeleted struct {
	// At are their places among the attempt's keys, and Err is why the first failed.
	At  []int
	Err error
}

func (u *Undeleted) Error() string {
	return fmt.Sprintf("%d keys are not deleted: %v", len(u.At), u.Err)
}

func (u *Undeleted) Unwrap() error { return u.Err }
