// The audit log, newest first. It is read only on request, since a visitor who may not read it would be recorded each time.
import {byId, count, el, request, undisguised} from "./dom.js";

const tones = {done: "good", failed: "bad", denied: "bad"};
let asked = 0;

byId("audit-newest").onclick = () => read("");

async function read(before) {
  const turn = ++asked;
  byId("audit-range").textContent = "reading…";
  const page = await request(`api/audit?before=${before}`).catch(error => ({error}));
  if (turn !== asked) return;
  byId("audit-records").replaceChildren(...(page.Records ?? []).map((record, i) => recordRow(record, page.From + i)).reverse());
  byId("audit-range").textContent = page.error?.message ?? (page.End ? `The log has ${count(page.End)} records.` : "Nothing has been recorded yet.");
  Object.assign(byId("audit-older"), {disabled: !(page.From > 0), onclick: () => read(page.From)});
}

function recordRow(record, offset) {
  const words = (...parts) => undisguised(parts.filter(Boolean).join(" "));
  return el("tr",
    el("td.number", String(offset)),
    el("td", new Date(record.time).toLocaleString("sv")),
    el("td", words(record.principal, record.host && `from ${record.host}`, record.via && `by ${record.via}`)),
    el("td", el(`span.pill.${tones[record.outcome] ?? "amber"}`, words(record.outcome, record.count > 1 && `× ${count(record.count)}`))),
    el("td", el("details", el("summary", words(record.action, record.name)), el("pre", undisguised(JSON.stringify(record, null, 2))))));
}
