// Asks for an overview once a second, while the page can be seen.
import "./audit.js";
import "./clients.js";
import {showCluster, showHealth} from "./cluster.js";
import {byId, count, el, fill, request} from "./dom.js";
import {showBill, showPlots} from "./plots.js";
import {showDoors, showGroups, showHeldBack, showTopics, showTrash} from "./tables.js";

const interval = 1000;
// "driftlog dev --demo" stands in front of the nodes and adds api/demo. A node itself has no such thing.
const isDemo = await request("api/demo").then(() => true, () => false);

async function refresh() {
  if (isDemo) showTally(await request("api/demo"));
  const overview = await request("api/overview");
  byId("identity").textContent = `cluster ${overview.Cluster}` + (overview.User === "User:ANONYMOUS" ? "" : ` · ${overview.User}`);
  byId("omitted").textContent = overview.Omitted ? `${count(overview.Omitted)} quieter topics and groups are not shown` : "";
  showPlots(overview.Points ?? []);
  showBill(overview.Bill);
  showCluster(overview, demoControls);
  showHeldBack(overview.HeldBack ?? []);
  showDoors(overview.Doors ?? []);
  showTopics(overview.Topics ?? []);
  showTrash(overview.Trash ?? []);
  showGroups(overview.Groups ?? []);
}

function showTally({Acknowledged, Checked, Lost}) {
  const figure = (label, n, tone = "") => el("div", el("dt", label), el(`dd.${tone}`, count(n)));
  byId("demo").hidden = false;
  fill(byId("tally"), [
    figure("Acknowledged", Acknowledged), figure("Read by both groups", Checked),
    figure("On their way", Acknowledged - Checked), figure("Lost", Lost, Lost ? "bad" : "good"),
  ]);
}

function demoControls(node) {
  const button = (label, action) => el("button", {onclick: () => request(`api/demo/${action}/${node.Address}`, {method: "POST"})}, label);
  return isDemo && node.Answered && el("p.controls", button("Kill", "kill"), button("Freeze for 20 s", "freeze"));
}

for (;;) {
  const pause = new Promise(resolve => setTimeout(resolve, interval));
  try {
    if (!document.hidden) await refresh();
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    showHealth("bad", `no answer from this node: ${error.message}`);
  }
  await pause;
}
