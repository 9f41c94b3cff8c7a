// Topics and groups.
import {openPartition} from "./browser.js";
import {bar, byId, bytes, count, el, fill} from "./dom.js";

const nothing = text => [el("tr", el("td.note", {colSpan: 5}, text))];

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
    el("td", el("button.link", {onclick: () => openPartition(topic.Name, hottest[0]?.Index ?? 0)}, topic.Name)),
    el("td.number", count(topic.Partitions)), el("td.number", count(topic.Rate)),
    el("td.number", {title: `${count(topic.Events)} events`}, bytes(topic.Bytes)),
    el("td", hottest.map(chip)));
}

export function showGroups(groups) {
  const worst = Math.max(...groups.map(group => group.Lag));
  const row = group => el("tr",
    el("td", {title: group.Name}, group.Name), el("td", group.Topic || "–"),
    el("td", el(`span.pill.${group.State === "Stable" ? "good" : "amber"}`, group.State)),
    el("td.number", count(group.Members)), el("td.number", group.Topic ? count(group.Lag) : "–"), el("td", bar(group.Lag / worst)));
  fill(byId("groups"), groups.length ? groups.map(row) : nothing("No groups yet."));
}
