// The only way that anything gets onto the page. Strings become text nodes and never markup,
// because names and payloads come from clients.

export const byId = id => document.getElementById(id);

// el("td.number", {title: "x"}, "text", child). Properties that begin with -- are CSS variables.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const properties = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(properties)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else element[name] = value;
  }
  element.append(...children.flat().filter(child => child !== null && child !== false));
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// fill changes only what differs, so that a click, the focus and a selection outlast an update.
export function fill(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((fresh, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(fresh);
    else if (!old.cloneNode().isEqualNode(fresh.cloneNode())) old.replaceWith(fresh);
    else if (old.nodeType === Node.ELEMENT_NODE) {
      old.onclick = fresh.onclick;
      fill(old, [...fresh.childNodes]);
    }
  });
}

// undisguised spells out the characters that could make text look like something else.
export const undisguised = text => text.replace(/(?![\n\t])[\p{Cc}\p{Cf}]/gu, hidden => `\\u{${hidden.codePointAt(0).toString(16)}}`);

export const bar = share => el("div.bar", {"--share": `${Math.min(100, 100 * share || 0)}%`});

// request resolves against the origin, since fetch refuses a page's address that has a password in it.
export async function request(path, options = {}) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(12_000), ...options});
  if (!response.ok) throw new Error((await response.text()).trim() || response.statusText);
  return response.json();
}

export const count = n => Math.round(n).toLocaleString("en-US");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const dollars = n => n < 10 ? `$${n.toFixed(2)}` : `$${count(n)}`;
export const millis = seconds => seconds ? `${count(seconds * 1000)} ms` : "–";

export function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${Number((n / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function duration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= size) ?? [1, "s"];
  return `${Math.max(0, Math.floor(seconds / size))} ${unit}`;
}
