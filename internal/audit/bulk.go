package audit

import (
	"maps"
	"reflect"
)

// A request may name tens of thousands of groups or users. A record for each would keep the chain, and so every other change,
// busy for seconds. So in a bulk change, records that differ only in their names become one, whose details have those as "names".

// bulkRecords is how many records a change may have before that is done. bulkBytes bounds the names in one record.
const bulkRecords, bulkBytes = 256, 16 << 10

// condense returns the records to write, and for each the names of those that it stands for.
func condense(records []Record) (condensed []Record, names [][]string) {
	bytes := 0
	for _, r := range records {
		last := len(condensed) - 1
		if bytes += len(r.Name); len(records) > bulkRecords && last >= 0 && len(names[last]) < bulkRecords && bytes <= bulkBytes && alike(condensed[last], r) {
			names[last] = append(names[last], r.Name)
		} else {
			condensed, names, bytes = append(condensed, r), append(names, []string{r.Name}), len(r.Name)
		}
	}
	for i := range condensed {
		if r := &condensed[i]; len(names[i]) > 1 {
			r.Name, r.Details = "", r.Details.with(Details{"names": names[i]})
		}
	}
	return condensed, names
}

func alike(a, b Record) bool {
	return a.Action == b.Action && a.Resource == b.Resource && a.Actor == b.Actor && reflect.DeepEqual(a.Details, b.Details)
}

// jointResult is for a record that stands for some names, and takes a result for each, or one for all.
func jointResult(names []string, results []Result) Result {
	joint, exceptions := results[0], []Details{}
	for i, own := range results {
		if own.Outcome != Done {
			exceptions = append(exceptions, own.Details.with(Details{"name": names[i], "outcome": string(own.Outcome), "reason": own.Reason}))
		}
		if own.Outcome != joint.Outcome || own.Reason != joint.Reason {
			joint = Result{Outcome: Partial}
		}
	}
	if joint.Outcome == Partial && len(names) > 1 {
		joint.Details = Details{"errors": exceptions}
	}
	return joint
}

// with changes neither.
func (d Details) with(more Details) Details {
	if len(more) == 0 {
		return d
	}
	all := Details{}
	maps.Copy(all, d)
	maps.Copy(all, more)
	return all
}
