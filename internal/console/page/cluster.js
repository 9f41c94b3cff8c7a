// Which nodes are the crew of which lane, and how that has changed.
import {bar, byId, bytes, count, duration, el, fill, plural} from "./dom.js";

// A link to an owner carries a little even with no appends.
const idleLinkBytes = 1000;

// controlsFor gives a node's buttons, which only the demo has.
export function showCluster({Nodes, Lanes, Takeovers}, controlsFor) {
  const lanes = Lanes ?? [], orphans = lanes.filter(lane => lane.Owner === null);
  const cards = Nodes.map(node => nodeCard(node, lanes, controlsFor(node)));
  if (orphans.length) cards.push(el("div.node.away", el("b.bad", "Without an owner"), orphans.map(laneChip)));
  fill(byId("nodes"), cards);
  fill(byId("takeovers"), Takeovers?.map(takeoverLine) ?? [el("li.note", "None by the nodes that are running.")]);

  const ready = Nodes.filter(node => node.Condition === "ready").length;
  if (orphans.length) showHealth("bad", `${plural(orphans.length, "lane")} without an owner`);
  else if (ready < Nodes.length) showHealth("amber", `${ready} of ${Nodes.length} nodes ready · every lane has an owner`);
  else showHealth("good", `${plural(ready, "node")} · ${plural(lanes.length, "lane")} · healthy`);
}

export function showHealth(tone, text) {
  Object.assign(byId("health"), {className: `pill ${tone}`, textContent: text});
}

function nodeCard(node, lanes, controls) {
  const well = node.Condition === "ready" && node.Answered;
  const condition = node.Condition === "ready" && !node.Answered ? "not answering" : node.Condition;
  const serves = lane => lane.Members?.includes(node.Broker);
  const standing = lanes.filter(lane => lane.Standby === node.Broker && !serves(lane)).map(lane => lane.ID);
  return el(well ? "div.node" : "div.node.away",
    el("p.row", el("span", el("b", `Node ${node.Broker} `), el("span.note", `${node.Address} ${node.Zone}`)), el(`span.pill.${well ? "good" : "bad"}`, condition)),
    node.Answered && [
      bar(node.Memory / node.MemoryLimit),
      el("p.row.note", el("span", `${count(node.Memory / 2 ** 20)} of ${count(node.MemoryLimit / 2 ** 20)} MiB`),
        el("span", `${plural(node.Connections, "connection")} · up ${duration(node.UptimeSeconds)}`)),
    ],
    node.Condition === "out of reach" && el("p.note", "Dead, paused or cut off. Once its lanes are sealed, it can acknowledge nothing."),
    lanes.filter(lane => lane.Owner === node.Broker).map(laneChip),
    lanes.filter(serves).map(lane => memberChip(lane, node)),
    node.Forwarding >= idleLinkBytes && el("p.note", `Forwards ${bytes(node.Forwarding)} a second`),
    standing.length > 0 && el("p.note", `Standby for lane ${standing.join(", ")}`),
    controls);
}

const hueOf = lane => [215, 170, 265, 40, 195, 300, 95][lane.ID % 7]; // no red, which means trouble

function memberChip(lane, node) {
  return el("div.lane.member", {"--hue": hueOf(lane)},
    el("p.row", el("b", `Lane ${lane.ID}`), el("span.note", lane.Standby === node.Broker ? "member and standby" : "member")));
}

function laneChip(lane) {
  const crew = lane.Members ? `${plural(lane.Members.length, "member")} · ` : "";
  return el("div.lane.owned", {"--hue": hueOf(lane)},
    el("p.row", el("span", el("b", `Lane ${lane.ID} `), el("span.note", `${lane.Owner === null ? "" : "owner · "}epoch ${lane.Epoch}`)), el("span", `${count(lane.Rate)}/s`)),
    el("p.note", `${plural(lane.Partitions, "partition")} · ${crew}${lane.Standby === null ? "no standby" : `standby ${lane.Standby}`}`));
}

function takeoverLine({At, Lane, Epoch, By, Lost}) {
  const [tone, why] = Epoch === 0 ? ["", "opened"] : Lost ? ["bad", "owner lost"] : ["good", "handed over"];
  return el("li.row", {title: `Epoch ${Epoch}, at ${new Date(At).toLocaleString()}`},
    el("span", `Lane ${Lane} → ${By}`), el("span.note", el(`span.${tone}`, why), ` · ${duration((Date.now() - Date.parse(At)) / 1000)} ago`));
}
