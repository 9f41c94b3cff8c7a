package quota

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
)

var (
	all, each = format.QuotaName{}, format.QuotaName{Kind: format.NameDefault}
	ann, app  = named("ann"), named("app")
)

func named(text string) format.QuotaName { return format.QuotaName{Kind: format.NameGiven, Text: text} }

func quotaOf(user, client format.QuotaName, key Key, value float64) format.Quota {
	return format.Quota{Entity: format.QuotaEntity{User: user, ClientID: client}, Key: key.String(), Value: value}
}

func with(t *testing.T, table *Table, changes ...format.Quota) *Table {
	t.Helper()
	next, err := table.With(changes)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func meterOf(accounts *Accounts, table *Table, user, clientID string) *Meter {
	m := accounts.NewMeter()
	m.Follow(table, user)
	m.Name(clientID)
	return m
}

// precedence is as Kafka's documents list it, with who shares each quota.
var precedence = []struct {
	user, client             format.QuotaName
	usersShare, clientsShare bool
}{
	{ann, app, false, false}, {ann, each, false, false}, {ann, all, false, true},
	{each, app, false, false}, {each, each, false, false}, {each, all, false, true},
	{all, app, true, false}, {all, each, true, false},
}

func TestEachKeyFollowsKafkasOrderOfPrecedence(t *testing.T) {
	table := with(t, nil, quotaOf(all, each, ConsumerBytes, 77))
	for i, e := range precedence {
		table = with(t, table, quotaOf(e.user, e.client, ProducerBytes, float64(i+1)))
	}
	for i, e := range precedence {
		produces, _ := table.Find(ProducerBytes, "ann", "app")
		if consumes, _ := table.Find(ConsumerBytes, "ann", "app"); produces != float64(i+1) || consumes != 77 {
			t.Errorf("at rank %d it has %v and %v", i+1, produces, consumes)
		}
		table = with(t, table, quotaOf(e.user, e.client, ProducerBytes, 0))
	}
	if with(t, table, quotaOf(all, each, ConsumerBytes, 0)) != nil {
		t.Error("a table with nothing left is not nil, so requests would go on paying for it")
	}
}

func TestClientsShareAQuotaAsInKafka(t *testing.T) {
	for _, e := range precedence {
		accounts, table := new(Accounts), with(t, nil, quotaOf(e.user, e.client, ProducerBytes, 100))
		meterOf(accounts, table, "ann", "app").Use(ProducerBytes, 300, 0)
		waits := func(user, id string) bool {
			return meterOf(accounts, table, user, id).Wait(ProducerBytes, 0) == 2*time.Second
		}
		if got := []bool{waits("ann", "app"), waits("bob", "app"), waits("ann", "cron")}; !slices.Equal(got, []bool{true, e.usersShare, e.clientsShare}) {
			t.Errorf("%+v: its twin, another user and another client id wait: %v", e, got)
		}
	}
}

func TestSenselessQuotasAreRefused(t *testing.T) {
	for _, q := range []format.Quota{
		quotaOf(all, all, ProducerBytes, 1), quotaOf(named(""), all, ProducerBytes, 1), quotaOf(all, named(strings.Repeat("x", MaxNameBytes+1)), ProducerBytes, 1),
		quotaOf(ann, all, ProducerBytes, 0), quotaOf(ann, all, ProducerBytes, -1), quotaOf(ann, all, ProducerBytes, 1.5),
		quotaOf(ann, all, RequestPercentage, math.NaN()), quotaOf(ann, all, RequestPercentage, math.Inf(1)),
		quotaOf(ann, app, Connections, 1), quotaOf(all, each, Partitions, 1), {Entity: format.QuotaEntity{User: ann}, Key: "speed", Value: 1},
	} {
		if Check(q) == nil {
			t.Errorf("%+v is taken", q)
		}
	}
}

func TestAWaitFollowsAChangeOfTheQuota(t *testing.T) {
	table := with(t, nil, quotaOf(ann, all, ProducerBytes, 10), quotaOf(ann, all, ConsumerBytes, 1))
	m := meterOf(new(Accounts), table, "ann", "")
	m.Use(ProducerBytes, 1010, 0)
	for _, step := range []struct{ rate, seconds float64 }{{10, 100}, {500, 2}, {0, 0}} {
		m.Follow(with(t, table, quotaOf(ann, all, ProducerBytes, step.rate)), "ann")
		if wait := m.Wait(ProducerBytes, 0); wait.Seconds() != step.seconds {
			t.Errorf("at %v bytes a second it waits %v", step.rate, wait)
		}
	}
}

func TestTheWaitsOfNewcomersAndOfRequestsAreBounded(t *testing.T) {
	accounts, table := new(Accounts), with(t, nil, quotaOf(ann, all, ProducerBytes, 1), quotaOf(ann, all, RequestPercentage, 1))
	m := meterOf(accounts, table, "ann", "")
	m.Use(ProducerBytes, 21, 0)
	if added := m.Use(RequestPercentage, 1e9, 0); added != maxRequestWait {
		t.Errorf("a request waits %v", added)
	}
	if own, newcomers := m.Wait(ProducerBytes, 0), meterOf(accounts, table, "ann", "").Wait(ProducerBytes, 0); own != 20*time.Second || newcomers != newcomersWait {
		t.Errorf("it waits %v, and a newcomer %v", own, newcomers)
	}
	m.Use(ProducerBytes, 80, 0)
	if wait := meterOf(accounts, table, "ann", "").Wait(ProducerBytes, 0); wait != 100*time.Second-maxNewcomersDebt {
		t.Errorf("deep in debt, a newcomer waits %v", wait)
	}
}

func TestLargeRequestsThatComeTogetherEnterOneByOne(t *testing.T) {
	accounts, table := new(Accounts), with(t, nil, quotaOf(ann, all, ProducerBytes, 1000))
	var millis []int64
	for range 7 {
		m := meterOf(accounts, table, "ann", "")
		m.Turn(ProducerBytes, 4000, 0)
		millis = append(millis, m.Turn(ProducerBytes, 4000, 0).Milliseconds())
	}
	if !slices.Equal(millis, []int64{0, 750, 1750, 2750, 250, 1250, 2250}) {
		t.Error(millis)
	}
}

func TestAThousandConsumersTakeShortTurnsAndKeepToTheirRate(t *testing.T) {
	const rate, span = 1 << 20, 10 * time.Minute
	accounts, table := new(Accounts), with(t, nil, quotaOf(ann, all, ConsumerBytes, rate))
	meters, due := make([]*Meter, 1000), make([]time.Duration, 1000)
	for i := range meters {
		meters[i] = meterOf(accounts, table, "ann", fmt.Sprint(i))
	}
	total, longest := 0, time.Duration(0)
	for now := time.Duration(0); now < span; now = slices.Min(due) {
		i := slices.Index(due, now)
		portion := meters[i].Portion(ConsumerBytes, now)
		meters[i].Use(ConsumerBytes, float64(portion), now)
		wait := meters[i].Wait(ConsumerBytes, now)
		total, longest, due[i] = total+portion, max(longest, wait), now+wait+1
	}
	if ratio := float64(total) / span.Seconds() / rate; ratio < 1 || ratio > 1.03 || longest > 15*time.Second {
		t.Errorf("they got %.3f times their rate, and waited up to %v", ratio, longest)
	}
}

func TestMadeUpClientIDsTakeBoundedMemoryAndLoseNoDebt(t *testing.T) {
	accounts, table := new(Accounts), with(t, nil, quotaOf(all, each, ProducerBytes, 1))
	debtor, idle := meterOf(accounts, table, "ann", "debtor"), meterOf(accounts, table, "ann", "idle")
	debtor.Use(ProducerBytes, 101, 0)
	idle.Wait(ProducerBytes, 0)
	for i := range 2 * maxAccounts {
		meterOf(accounts, table, "eve", fmt.Sprint(i)).Use(ProducerBytes, 1, 0)
	}
	if len(accounts.open) > maxAccounts+1 {
		t.Errorf("there are %d accounts", len(accounts.open))
	}
	const later = time.Minute
	meterOf(accounts, table, "ann", "new").Wait(ProducerBytes, later)
	idle.Use(ProducerBytes, 3, later)
	if owed, shared := debtor.Wait(ProducerBytes, later), meterOf(accounts, table, "bob", "idle").Wait(ProducerBytes, later); len(accounts.open) != 4 || owed != 40*time.Second || shared != 2*time.Second {
		t.Errorf("%d accounts are left, the debtor waits %v, and the twin of one that was forgotten %v", len(accounts.open), owed, shared)
	}
}
