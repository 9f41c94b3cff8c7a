// Who is connected. Every node has to go through its connections for that, so it is read only on request.
import {byId, bytes, count, el, plural, request, undisguised} from "./dom.js";

const form = byId("find-clients");
let asked = 0;

form.onsubmit = event => {
  event.preventDefault();
  read({match: form.elements.match.value, flagged: form.elements.flagged.checked});
};

async function read(question) {
  const turn = ++asked;
  byId("clients-range").textContent = "watching for a second…";
  const page = await request(`api/clients?${new URLSearchParams(question)}`).catch(error => ({error}));
  if (turn !== asked) return;
  byId("clients").replaceChildren(...(page.Clients ?? []).map(clientRow));
  const silent = page.Silent ? ` Those of ${page.Silent.join(", ")} are missing, since no answer came.` : "";
  byId("clients-range").textContent = page.error?.message ?? `${plural(page.Clients.length, "client")}${page.Next ? ", and there may be more" : ""}.${silent}`;
  Object.assign(byId("clients-more"), {disabled: !page.Next, onclick: () => read({...question, after: JSON.stringify(page.Next)})});
}

function clientRow(c) {
  const text = value => el("td", {title: undisguised(value)}, undisguised(value) || "–");
  const rate = n => el("td.number", n ? `${bytes(n)}/s` : "–");
  const pill = (tone, label, title) => [el(`span.pill.${tone}`, {title}, label), " "];
  return el("tr",
    text(c.user), text(c.address), text(c.client_id), text(`${c.software} ${c.version}`.trim()),
    el("td.number", count(c.connections)), rate(c.produced_bytes_per_second), rate(c.consumed_bytes_per_second),
    el("td", c.idempotent === null ? "–" : c.idempotent ? "yes" : pill("amber", "no", "Its retries can be stored twice")),
    el("td.advice", c.refused ? pill("bad", "refused", "by refuse.clients") : [], (c.issues ?? []).flatMap(name => pill("amber", name, "See the known issues"))));
}
