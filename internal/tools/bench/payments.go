package bench

import "strings"

// Events says what events hold behind their stamps.
type Events string

const (
	Payments Events = "payments" // JSON, which compresses to about a third, but only beside other events
	Random   Events = "random"   // bytes that no codec shrinks, as after encryption
)

// payment is the pattern of an event. In it ^ is a random digit, ~ a hexadecimal one, * a letter or digit, and (a|b) a choice.
// It does not flatter a compressor: two fifths of its characters are random, and no customer or merchant comes twice.
const payment = `{"id":"~~~~~~~~-~~~~-4~~~-a~~~-~~~~~~~~~~~~","type":"payment.(authorized|authorized|captured|captured|declined|refunded|voided)",` +
	`"at":"2027-01-09T12:00:0^.^^^^^^Z","trace":"00-~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~-~~~~~~~~~~~~~~~~-01",` +
	`"payment":"pay_********************","account":"acct_**************","amount":(1|2|3|7|12|49)^^^,"currency":"(USD|USD|EUR|EUR|GBP|BRL|INR|JPY)",` +
	`"merchant":{"id":"mer_**************","name":"******* (Store|Market|Ltd|GmbH|Cafe|Online|Fuel|Inc)","mcc":"(5411|5812|5814|5541|5999|4121)","country":"(US|US|GB|DE|FR|BR|IN|JP)"},` +
	`"card":{"token":"tok_************************","bin":"(4|5)^^^^^","last4":"^^^^","expiry":"0^/(27|28|29|30)","brand":"(visa|visa|mastercard|amex)","funding":"(debit|debit|credit|prepaid)"},` +
	`"auth":{"code":"^^^^^^","rrn":"7009^^^^^^^^","response":"(00|00|00|05|51)","avs":"(Y|Y|N|Z)","cvv":"(M|M|N|P)"},"risk":0.^^^^,` +
	`"customer":{"email_sha256":"~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~","ip":"1^^.(1|2|7)^.1^^.(3|4|9)^","device":"dev_****************"},` +
	`"idempotency_key":"~~~~~~~~-~~~~-4~~~-a~~~-~~~~~~~~~~~~","channel":"(ecommerce|ecommerce|point_of_sale|in_app)","entry_mode":"(contactless|card_on_file|chip|manual)",` +
	`"source":{"site":"edge-(0|1)^^","host":"checkout-~~~~~~~~~~"},"signature":"*******************************************="}`

// A blank is a stretch of the pattern: one of some texts, and then so many random characters.
type blank struct {
	texts    []string
	alphabet *[256]byte
	length   int
}

var paymentBlanks = blanksOf(payment)

func blanksOf(pattern string) (blanks []blank) {
	alphabets := map[byte]*[256]byte{}
	for sign, letters := range map[byte]string{'^': "0123456789", '~': "0123456789abcdef", '*': "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"} {
		alphabets[sign] = (*[256]byte)([]byte(strings.Repeat(letters, 256)))
	}
	for pattern != "" {
		var b blank
		if choice, ok := strings.CutPrefix(pattern, "("); ok {
			choice, pattern, _ = strings.Cut(choice, ")")
			b.texts = strings.Split(choice, "|")
		} else {
			end := strings.IndexAny(pattern+"(", "(^~*")
			b.texts, pattern = []string{pattern[:end]}, pattern[end:]
		}
		if pattern != "" && alphabets[pattern[0]] != nil {
			rest := strings.TrimLeft(pattern, pattern[:1])
			b.alphabet, b.length, pattern = alphabets[pattern[0]], len(pattern)-len(rest), rest
		}
		blanks = append(blanks, b)
	}
	return blanks
}

// makePayments turns an event's random bytes into payments of about 1 KB each. The last is cut off where the event ends.
func makePayments(value []byte) {
	for rest := value[stampBytes:]; ; {
		for i := range paymentBlanks {
			if len(rest) == 0 {
				return
			}
			b := &paymentBlanks[i]
			rest = rest[copy(rest, b.texts[int(rest[0])*len(b.texts)>>8]):]
			characters, alphabet := rest[:min(b.length, len(rest))], b.alphabet
			for j, random := range characters {
				characters[j] = alphabet[random]
			}
			rest = rest[len(characters):]
		}
	}
}
