package admission

import "context"

// A Room is memory for work that goes faster with more, and so waits for none.
type Room struct {
	account                *Account
	assured, held, charged int64
}

// Spare returns a Room of so many bytes, and of whatever more the context's account has to spare. Without an account it has no limit.
func Spare(ctx context.Context, assuredBytes int64) *Room {
	a, _ := ctx.Value(accountKey{}).(*Account)
	return &Room{account: a, assured: assuredBytes}
}

// Take reports whether there is room for more. There always is for the first.
func (r *Room) Take(bytes int64) bool {
	if r.account != nil && r.account.TryTake(bytes) {
		r.charged += bytes
	} else if r.account != nil && r.held > 0 && r.held+bytes > r.assured {
		return false
	}
	r.held += bytes
	return true
}

// Give returns all that was taken.
func (r *Room) Give() {
	if r.charged > 0 {
		r.account.Give(r.charged)
	}
	r.held, r.charged = 0, 0
}
