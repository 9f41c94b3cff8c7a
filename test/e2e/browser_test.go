//go:build chromium

package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/demo"
	"driftlog/internal/tools/localstore"
)

// A tab is a page in headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(ctx context.Context, t *testing.T, url string) tab {
	ctx, stop := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1400, 700), chromedp.Navigate(url)))
	return tab{t, ctx}
}

// comesTo waits for some JavaScript to be true. In it, $ is the first element that matches, and text its text.
func (b tab) comesTo(condition string) {
	b.t.Helper()
	script := `{const $ = s => document.querySelector(s), text = s => $(s)?.textContent ?? ""; Boolean(` + condition + `)}`
	shown := "nothing"
	eventually(b.ctx, b.t, func() error {
		if is, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script)); is {
			return nil
		}
		if text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")); err == nil {
			shown = text
		}
		return fmt.Errorf("not %s, in:\n%s", condition, shown)
	})
}

func (b tab) click(selector string) {
	b.t.Helper()
	b.comesTo(fmt.Sprintf(`$(%q) && !$(%[1]q).click()`, selector))
}

// text is that of the first element that matches, once there is one.
func (b tab) text(selector string) string {
	b.t.Helper()
	b.comesTo(fmt.Sprintf(`window.found = text(%q).trim()`, selector))
	found, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("window.found"))
	must(b.t, err)
	return found
}

// fillIn types into one of the fields of the form.
func (b tab) fillIn(field, value string) {
	b.t.Helper()
	b.comesTo(fmt.Sprintf(`Object.assign($("[name=%s]"), {value: %q}).dispatchEvent(new Event("input"))`, field, value))
}

func (b tab) screenshot(name string) {
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	must(b.t, err)
	must(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o644))
}

func TestTheDemoSurvivesItsButtonsInABrowser(t *testing.T) {
	ctx := begin(t)
	d := startDev(ctx, t, t.TempDir(), "--demo", "--nodes=3", "--latency", localstore.DefaultLatency.String())
	defer d.interrupt()
	page := openTab(ctx, t, d.printed(`Watch at (\S+)`)[0])
	page.comesTo(`text("#health") == "3 nodes · 1 lane · healthy" && /fraud-scoring.*Stable/.test(text("#groups")) && /ledger/.test(text("#groups"))`)
	page.comesTo(`$("#ack-plot polyline").points.length > 10 && /\$[1-9]/.test(text("#bill .figure")) && $("#topics .heat")`)

	const wholeCrew = `/2 members/.test(text(".owned")) && /member and standby/.test(text("#nodes"))`
	page.comesTo(wholeCrew)

	page.click(".node:has(.owned) .controls :nth-child(2)") // freeze
	page.comesTo(`/owner lost/.test(text("#takeovers")) && /out of reach/.test(text("#nodes")) && /every lane has an owner/.test(text("#health"))`)
	page.screenshot("frozen")
	page.comesTo(`text("#health") == "3 nodes · 1 lane · healthy" && ` + wholeCrew)
	// The door may have led the demo's one producer to the owner, and then nothing is forwarded.
	stop := keepAppendingAt(ctx, t, page.text(".node:has(.member) .row span.note"))
	page.comesTo(`text("#health") == "3 nodes · 1 lane · healthy" && /Forwards/.test(text(".node:has(.member)")) && ` + wholeCrew)
	page.screenshot("healthy")
	stop()

	page.click(".node:has(.member) .controls :nth-child(1)") // kill
	d.readUntil("Starting it again")
	page.comesToCheckMore()
}

// keepAppendingAt sends events to one node, whichever Metadata names. The demo does not count them.
func keepAppendingAt(ctx context.Context, t *testing.T, address string) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	client := connect(t, []string{address}, kgo.Dialer(func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	noise := make([]byte, 4096) // which does not compress
	rand.Read(noise)
	go func() {
		for ctx.Err() == nil {
			client.ProduceSync(ctx, &kgo.Record{Topic: demo.Topic, Value: noise})
		}
	}()
	return stop
}

// comesToCheckMore waits until the demo has checked payments that are yet to be sent, and has lost none.
func (b tab) comesToCheckMore() {
	b.t.Helper()
	b.comesTo(`window.acknowledged = text("#tally :nth-child(1) dd").replaceAll(",", "")`)
	b.comesTo(`text("#tally :nth-child(2) dd").replaceAll(",", "") - window.acknowledged > 2000 && text("#tally :nth-child(4) dd") == "0"`)
}

func TestALaneIsSeenToBeHandedBackInABrowser(t *testing.T) {
	ctx := begin(t)
	d := startDev(ctx, t, t.TempDir(), "--demo", "--nodes=3", "--latency", localstore.DefaultLatency.String(), "--", aLaneEach.Flags[0])
	defer d.interrupt()
	page := openTab(ctx, t, d.printed(`Watch at (\S+)`)[0])
	page.comesTo(`text("#health") == "3 nodes · 3 lanes · healthy" && $(".node:last-child .owned")`)
	page.click(".node:last-child .controls :nth-child(2)") // freeze
	page.comesTo(`/owner lost/.test(text("#takeovers")) && /out of reach/.test(text("#nodes")) && /every lane has an owner/.test(text("#health"))`)
	page.comesTo(`text("#health") == "3 nodes · 3 lanes · healthy" && /handed over/.test(text("#takeovers"))`)
	page.screenshot("lanes")

	page.click(".node:first-child .controls :nth-child(1)") // kill
	d.readUntil("Starting it again")
	page.comesToCheckMore()
}

func TestEventsAreSoughtAndHostileOnesShownAsTextInABrowser(t *testing.T) {
	ctx := begin(t)
	d := startDev(ctx, t, t.TempDir())
	defer d.interrupt()
	const hostile = `<img src=x onerror="document.title='owned'"><script>document.title='owned'</script>`
	payments, noon := createTopic(ctx, t, d.brokers(), "payments", 1), time.Date(2027, 1, 31, 12, 0, 0, 0, time.Local)
	var events []*kgo.Record
	for i := range 60 {
		events = append(events, &kgo.Record{Value: fmt.Append(nil, "payment ", i), Timestamp: noon.Add(time.Duration(i) * time.Minute)})
	}
	events[56].Value, events[57].Value, events[58].Value = make([]byte, 100_000), []byte("pay \u202e001"), []byte{0xff, 0}
	events[12].Key, events[40].Key, events[40].Headers = []byte("card-2"), []byte("card-2"), []kgo.RecordHeader{{Key: "till", Value: []byte("7")}}
	events[59].Key, events[59].Value, events[59].Headers = []byte(hostile), []byte(hostile), []kgo.RecordHeader{{Key: hostile}}
	must(t, payments.producer(d.brokers()).ProduceSync(ctx, events...).FirstErr())
	commitAll(ctx, t, admin(t, d.brokers()), hostile, payments, 1)

	page := openTab(ctx, t, d.printed(`(?m)(http://[0-9.:]+)$`)[0])
	page.click("#topics .link")
	page.comesTo(`text("#events tr:last-child summary").startsWith("<img src=x") && text("#groups td").startsWith("<img src=x")`)
	page.comesTo(`!$("main img, main script") && document.title == "Driftlog" && $("#demo").hidden`)
	page.comesTo(`["pay \\u{202e}001", "(hex) ff 00", "100 kB in all"].every(shown => text("#events").includes(shown))`)
	page.click("#events tr:last-child summary")
	page.screenshot("events")

	page.fillIn("offset", "7")
	page.click("#seek .primary")
	page.comesTo(`text("#events summary") == "payment 7"`)
	page.click("#newer")
	page.comesTo(`text("#events summary") == "payment 32"`)
	page.fillIn("time", "2027-01-31T12:19:30")
	page.click("#seek .primary")
	page.comesTo(`text("#events summary") == "payment 20"`)
	page.fillIn("key", "card-2")
	page.click("#search .primary")
	page.comesTo(`text("#range") == "Found 2 in all 1 partitions." && text("#events summary") == "payment 12"`)
	page.fillIn("header", "till=7")
	page.click("#search .primary")
	page.comesTo(`text("#range") == "Found 1 in all 1 partitions." && text("#events summary") == "payment 40"`)
	page.screenshot("search")

	page.fillIn("match", "onerror")
	visitor := connect(t, d.brokers(), kgo.ClientID(hostile), kgo.ConsumeTopics(payments.name))
	must(t, visitor.PollFetches(ctx).Err())
	page.click("#find-clients .primary")
	page.comesTo(`text("#clients").includes("<img src=x") && text("#clients").includes("kgo") && !$("main img")`)
	page.screenshot("clients")

	_, err := admin(t, d.brokers()).DeleteGroup(ctx, hostile)
	must(t, err)
	page.click("#audit-newest")
	page.comesTo(`text("#audit-records summary").startsWith("group.delete <img src=x") && !$("main img, main script")`)
	page.screenshot("audit")
}
