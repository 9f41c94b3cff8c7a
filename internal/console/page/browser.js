// The events of one partition, a page at a time.
import {byId, bytes, count, el, request} from "./dom.js";

const pageEvents = 25; // as node.PageEvents
const form = byId("seek"), {topic, partition, offset, time} = form.elements;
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
  byId("events").replaceChildren(...events.map(eventRow));
  byId("range").textContent = page.error?.message ??
    (page.Start === page.End ? "The partition is empty." : `The partition holds offsets ${count(page.Start)} to ${count(page.End - 1)}.`) +
    (page.Stable < page.End ? ` An open transaction holds read_committed at ${count(page.Stable)}.` : "");
  Object.assign(byId("older"), {disabled: !(page.From > page.Start), onclick: () => read({offset: Math.max(0, page.From - pageEvents)})});
  Object.assign(byId("newer"), {disabled: Boolean(page.error), onclick: () => read({offset: events.length ? events.at(-1).Offset + 1 : page.End})});
}

function eventRow(event) {
  const marker = event.Standing?.endsWith("marker"), standing = event.Standing ? el("span.note", {title: `producer ${event.Producer}`}, `${event.Standing} `) : null;
  const value = marker ? "" : show(event.Value), key = marker ? "" : show(event.Key), when = new Date(event.Timestamp);
  const headers = (event.Headers ?? []).map(([name, content]) => `${show(name)}: ${show(content)}\n`).join("");
  return el("tr",
    el("td.number", String(event.Offset)),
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
    return text.replace(/(?![\n\t])[\p{Cc}\p{Cf}]/gu, hidden => `\\u{${hidden.codePointAt(0).toString(16)}}`) + more;
  } catch {
    return `(hex) ${Array.from(data, byte => byte.toString(16).padStart(2, "0")).join(" ")}${more}`;
  }
}
