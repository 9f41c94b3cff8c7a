package console

import (
	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// S3 Standard's list prices in us-east-1, in dollars.
const (
	putPrice       = 5.0 / 1e6
	getPrice       = 0.4 / 1e6
	byteMonthPrice = 0.023 / (1 << 30)
	// crossZonePrice is EC2's: a cent a GB to leave a zone, and a cent to enter the other.
	crossZonePrice = 0.02 / (1 << 30)

	monthSeconds = 30 * 24 * 3600
)

// A Bill is what 30 days would cost, in dollars, if they were all like the points in the plots.
type Bill struct {
	Puts, Gets, Storage float64
	// Zones is the price of ZoneBytes, which nodes and their clients would send to other zones.
	Zones, ZoneBytes float64
	// Zoneless is what the readers that name no zone would add to that, if they are in the region and reach any zone by chance.
	Zoneless float64
	// Bytes is what would be kept at the end of them. Storage is the price of keeping that for a month.
	Bytes float64
}

func project(points []Point, topics []Topic, zones int) (bill Bill) {
	astray := 1 - 1/float64(max(zones, 1))
	for _, point := range points {
		bill.Puts += point.Puts * monthSeconds * putPrice / float64(len(points))
		bill.Gets += point.Gets * monthSeconds * getPrice / float64(len(points))
		bill.Zoneless += point.ZonelessBytes * astray * monthSeconds * crossZonePrice / float64(len(points))
		bill.ZoneBytes += point.CrossZoneBytes * monthSeconds / float64(len(points))
	}
	for _, topic := range topics {
		bill.Bytes += topic.bytesInAMonth()
	}
	bill.Storage, bill.Zones = bill.Bytes*byteMonthPrice, bill.ZoneBytes*crossZonePrice
	return bill
}

func countZones(nodes []*format.Statement) int {
	zones := map[string]bool{}
	for _, m := range nodes {
		zones[m.Zone] = true
	}
	delete(zones, "")
	return len(zones)
}

// discount takes a share off the requests.
func (b *Bill) discount(share float64) { b.Puts, b.Gets = b.Puts*(1-share), b.Gets*(1-share) }

func (t Topic) bytesInAMonth() float64 {
	bytesASecond := t.Rate * float64(t.Bytes) / float64(max(1, t.Events))
	bytes := float64(t.Bytes) + bytesASecond*monthSeconds
	if seconds := float64(t.RetentionMillis) / 1000; t.RetentionMillis != catalog.Unlimited && seconds <= monthSeconds {
		bytes = bytesASecond * seconds
	} else if t.RetentionMillis != catalog.Unlimited {
		bytes = min(bytes, max(float64(t.Bytes), bytesASecond*seconds))
	}
	if t.RetentionBytes != catalog.Unlimited {
		bytes = min(bytes, float64(t.RetentionBytes)*float64(t.Partitions))
	}
	return bytes
}
