// The top row: three plots of the whole cluster, and what it would cost to go on like that.
import {byId, bytes, count, dollars, duration, el, fill, millis, svg} from "./dom.js";

const plots = [
  {id: "events-plot", title: "Appended", format: count, series: [["Events", "events/s", "blue"]]},
  {id: "ack-plot", title: "Ack latency, at the nodes", format: millis, series: [["AckMedian", "median", "teal"], ["AckP99", "p99", "amber"]], gaps: true},
  {id: "bytes-plot", title: "Traffic a second", format: bytes, series: [["BytesIn", "in", "blue"], ["BytesOut", "out", "teal"]]},
];

export function showPlots(points) {
  for (const plot of plots) fill(byId(plot.id), draw(plot, points));
}

function draw({title, format, series, gaps}, points) {
  const now = points.at(-1) ?? {};
  const age = point => (Date.parse(now.At) - Date.parse(point.At)) / 1000;
  const span = Math.max(10, points.length && age(points[0]));
  const peak = Math.max(0, ...points.flatMap(point => series.map(([key]) => point[key]))), top = roundUp(1.05 * peak);
  const lines = series.map(([key, , colour]) => line(colour,
    points.filter(point => point[key] || !gaps).map(point => [100 - 100 * age(point) / span, 100 - 100 * point[key] / top])));
  return [
    el("h2", title),
    el("p.figure", series.flatMap(([key, label, colour]) => [el(`span.${colour}`, key in now ? format(now[key]) : "–"), el("span.note", label)])),
    el("p.row.note", el("span", peak ? format(top) : ""), el("span", `last ${span < 100 ? `${Math.round(span)} s` : duration(span + 30)}`)),
    svg("svg", {viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title}, ...lines),
  ];
}

function line(colour, places) {
  const area = places.length ? [[places[0][0], 100], ...places, [places.at(-1)[0], 100]] : [];
  return svg("g", {class: colour}, svg("polygon", {points: area.join(" ")}), svg("polyline", {points: places.join(" ")}));
}

function roundUp(n) {
  const unit = 10 ** Math.floor(Math.log10(n || 1));
  return unit * [1, 2, 3, 5, 10].find(step => step * unit >= n);
}

export function showBill(bill) {
  const row = (label, amount) => el("p.row", el("span", label), el("span", dollars(amount)));
  fill(byId("bill"), [
    el("h2", "Bill, projected"),
    el("p.figure", dollars(bill.Puts + bill.Gets + bill.Storage + bill.Zones + bill.Zoneless), el("span.note", "a month")),
    row("Puts and listings", bill.Puts), row("Gets", bill.Gets), row(`Keeping ${bytes(bill.Bytes)} by day 30`, bill.Storage),
    row(`${bytes(bill.ZoneBytes)} between zones`, bill.Zones),
    ...(bill.Zoneless > 0 ? [row("Readers that name no zone, if in the region", bill.Zoneless)] : []),
    el("p.note", "At these rates and AWS's list prices, with requests by --put-price."),
  ]);
}
