// Held-back producers, doors, topics, the trash and groups.
import {openPartition} from "./browser.js";
import {bar, byId, bytes, count, duration, el, fill} from "./dom.js";

const nothing = text => [el("tr", el("td.note", {colSpan: 5}, text))];

export function showHeldBack(producers) {
  const row = p => el("tr",
    el("td", {title: p.ClientID}, p.ClientID), el("td", p.Address),
    el("td", el("button.link", {onclick: () => openPartition(p.Topic, Number(p.Partition))}, `${p.Topic} #${p.Partition}`)),
    el("td.number", `${count(p.WaitedSeconds)} s`), el("td.advice", p.Advice));
  byId("held-back-section").hidden = producers.length === 0;
  fill(byId("held-back"), producers.map(row));
}

export function showDoors(doors) {
  const row = door => el("tr",
    el("td", door.address), el("td", door.from), el("td", door.zone ?? "–"), el("td.number", count(door.nodes)),
    el("td.number", count(door.connections)), el("td", {title: count(door.max_connections)}, bar(door.connections / door.max_connections)));
  byId("doors-section").hidden = doors.length === 0;
  fill(byId("doors"), doors.map(row));
}

export function showTopics(topics) {
  fill(byId("topics"), topics.length ? topics.map(topicRow) : nothing("No topics yet. Try: driftlog topic create payments"));
  fill(byId("topic-names"), topics.map(topic => el("option", {value: topic.Name})));
}

function topicRow(topic) {
  const hottest = topic.Hottest ?? [];
  const chip = ({Index, Rate}) => el("button.heat", {
    "--heat": `${Math.round(45 * Rate / hottest[0].Rate)}%`, title: `${count(Rate)} events/s`, onclick: () => openPartition(topic.Name, Index),
  }, el("b", `#${Index}`), ` ${Math.round(100 * Rate / topic.Rate)}%`);
  return el("tr",
    el("td", el("button.link", {onclick: () => openPartition(topic.Name, hottest[0]?.Index ?? 0)}, topic.Name),
      topic.Protected ? [" ", el("span.pill.good", {title: "deletion.protection=true"}, "protected")] : []),
    el("td.number", count(topic.Partitions)), el("td.number", count(topic.Rate)),
    el("td.number", {title: `${count(topic.Events)} events`}, bytes(topic.Bytes)),
    el("td", hottest.map(chip)));
}

export function showTrash(topics) {
  const when = time => el("td", {title: time}, new Date(time).toLocaleString());
  const row = topic => el("tr",
    el("td", {title: topic.topic}, topic.topic), el("td.number", count(topic.partitions)), when(topic.deleted_at), when(topic.kept_until),
    el("td", el("code", `driftlog topic undelete --id ${topic.id} ${topic.topic.startsWith("-") ? "-- " : ""}${topic.topic}`)));
  byId("trash-section").hidden = topics.length === 0;
  fill(byId("trash"), topics.map(row));
}

export function showGroups(groups) {
  const worst = Math.max(...groups.map(group => group.Lag));
  const row = group => el("tr",
    el("td", {title: group.Name}, group.Name), el("td", group.Topic || "–"),
    el("td", el(`span.pill.${group.State === "Stable" ? "good" : "amber"}`, group.State)),
    el("td.number", count(group.Members)), el("td.number", group.Topic ? count(group.Lag) : "–"),
    el("td.number", group.Topic && group.LagSeconds >= 0 ? duration(group.LagSeconds) : "–"), el("td", bar(group.Lag / worst)));
  fill(byId("groups"), groups.length ? groups.map(row) : nothing("No groups yet."));
}
