// The events of one partition, a page at a time, and searches of a topic.
import {byId, bytes, count, el, request, undisguised} from "./dom.js";

const pageEvents = 25; // as node.PageEvents
const form = byId("seek"), {topic, partition, offset, time} = form.elements;
// A search stops after so many requests or finds, until the visitor asks for more.
const searchRequests = 64, searchFinds = 200;
// Producers stamp events by their own clocks, so a partition is searched until so many milliseconds after the span.
const pastUntil = 10 * 60e3;
let asked = 0;

form.onsubmit = event => {
  event.preventDefault();
  read(time.value ? {time: new Date(time.value).getTime()} : {offset: offset.value || -pageEvents});
};
offset.oninput = () => time.value = "";
time.oninput = () => offset.value = "";

export function openPartition(name, index) {
  [topic.value, partition.value, offset.value, time.value] = [name, index, "", ""];
  form.requestSubmit();
  byId("browser").scrollIntoView({block: "nearest"});
}

async function read(seek) {
  const turn = ++asked, query = new URLSearchParams({topic: topic.value, partition: partition.value, ...seek});
  byId("range").textContent = "reading…";
  const page = await request(`api/events?${query}`).catch(error => ({error}));
  if (turn !== asked) return;
  const events = page.Events ?? [];
  byId("events").replaceChildren(...events.map(event => eventRow(event, event.Offset)));
  byId("further").disabled = true;
  byId("range").textContent = page.error?.message ??
    (page.Start === page.End ? "The partition is empty." : `The partition holds offsets ${count(page.Start)} to ${count(page.End - 1)}.`) +
    (page.Stable < page.End ? ` An open transaction holds read_committed at ${count(page.Stable)}.` : "");
  Object.assign(byId("older"), {disabled: !(page.From > page.Start), onclick: () => read({offset: Math.max(0, page.From - pageEvents)})});
  Object.assign(byId("newer"), {disabled: Boolean(page.error), onclick: () => read({offset: events.length ? events.at(-1).Offset + 1 : page.End})});
}

byId("search").onsubmit = async event => {
  event.preventDefault();
  if (!topic.reportValidity()) return;
  const {key, header, from, until, everywhere} = event.target.elements, millis = input => input.value && new Date(input.value).getTime();
  const turn = ++asked, filter = {topic: topic.value, key: key.value, header: header.value, until: millis(until)};
  if (!filter.key && !filter.header && filter.until === "") return byId("range").textContent = "Give a key, a header or a time to search until.";
  byId("events").replaceChildren();
  byId("older").disabled = byId("newer").disabled = true;
  const partitions = await request(`api/partitions?${new URLSearchParams({topic: topic.value, key: everywhere.checked ? "" : key.value})}`).catch(error => ({error}));
  if (turn !== asked) return;
  if (partitions.error) return byId("range").textContent = partitions.error.message;
  const where = partitions.Chosen.length === partitions.Of ? `all ${count(partitions.Of)} partitions` :
    `partitions ${partitions.Chosen.join(", ")} of ${count(partitions.Of)}, where stock producers put this key; in a topic that has grown it may be in others`;
  search(filter, partitions.Chosen.map(partition => ({partition, seek: from.value ? {time: millis(from)} : {offset: 0}})), where);
};

// search takes the partitions that are left in turn. One is past the span once two whole pages in a row end after it.
async function search(filter, left, where) {
  const turn = ++asked, rows = byId("events"), earlier = rows.children.length;
  byId("further").disabled = true;
  let failure = "";
  for (let requests = 0; left.length && requests < searchRequests && rows.children.length - earlier < searchFinds; requests++) {
    const place = left[0];
    byId("range").textContent = `searching partition ${place.partition}…`;
    const page = await request(`api/events?${new URLSearchParams({...filter, partition: place.partition, ...place.seek})}`).catch(error => ({error}));
    if (turn !== asked) return;
    if (page.error) { failure = ` ${page.error.message}`; break; }
    rows.append(...(page.Events ?? []).map(event => eventRow(event, `${place.partition}/${event.Offset}`)));
    Object.assign(left.shift(), {seek: {offset: page.Searched.Next}, late: filter.until !== "" && page.Searched.Millis > filter.until + pastUntil ? (place.late ?? 0) + 1 : 0});
    if (page.Searched.Next < page.End && place.late < 2) left.push(place);
  }
  byId("range").textContent = `Found ${count(rows.children.length)} in ${where}.` + (left.length ? ` Not finished: ${count(left.length)} of those have more to search.` : "") + failure;
  Object.assign(byId("further"), {disabled: !left.length, onclick: () => search(filter, left, where)});
}

function eventRow(event, place) {
  const marker = event.Standing?.endsWith("marker"), standing = event.Standing ? el("span.note", {title: `producer ${event.Producer}`}, `${event.Standing} `) : null;
  const value = marker ? "" : show(event.Value), key = marker ? "" : show(event.Key), when = new Date(event.Timestamp);
  const headers = (event.Headers ?? []).map(([name, content]) => `${show(name)}: ${show(content)}\n`).join("");
  return el("tr",
    el("td.number", String(place)),
    el("td", isNaN(when) ? String(event.Timestamp) : `${when.toLocaleString("sv")}.${String(when.getMilliseconds()).padStart(3, "0")}`),
    el("td", {title: key}, key),
    el("td", el("details", el("summary", standing, value.slice(0, 300)), el("pre", headers && `${headers}\n`, value))));
}

// show gives text as it is, but for characters that could disguise it, and anything else in hex.
function show({Start, Length}) {
  if (Length < 0) return "(null)";
  const data = Uint8Array.from(atob(Start ?? ""), character => character.charCodeAt(0));
  const cut = data.length < Length, more = cut ? `… (${bytes(Length)} in all)` : "";
  try {
    const text = new TextDecoder("utf-8", {fatal: true, ignoreBOM: true}).decode(data, {stream: cut});
    return undisguised(text) + more;
  } catch {
    return `(hex) ${Array.from(data, byte => byte.toString(16).padStart(2, "0")).join(" ")}${more}`;
  }
}
