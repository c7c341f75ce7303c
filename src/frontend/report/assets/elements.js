// Element constructors and number formats. Strings become text nodes and are never parsed as HTML.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children.flat(Infinity)) if (child) element.append(child);
  return element;
}

// `children` may be nested arrays; falsy entries are omitted.
function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

// Makes the children of `parent` equal to `nodes`. Nodes of the same type stay in the document, so
// selected text, scroll positions and open details survive an update.
function updateChildren(parent, ...nodes) {
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(node);
    } else if (current.nodeName !== node.nodeName) {
      current.replaceWith(node);
    } else if (current instanceof Text) {
      if (current.data !== node.data) current.data = node.data;
    } else {
      for (const name of current.getAttributeNames()) {
        if (name !== "open" && !node.hasAttribute(name)) current.removeAttribute(name);
      }
      for (const { name, value } of node.attributes) current.setAttribute(name, value);
      updateChildren(current, ...node.childNodes);
    }
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}

function createBadge(text, color) {
  return createElement("span", { class: `badge ${color}` }, text);
}

function createCode(text) {
  return createElement("code", {}, text);
}

function createName(text) {
  return createElement("bdi", { class: "name", title: text }, text);
}

function createDetails(title, ...children) {
  return createElement("details", {}, createElement("summary", {}, title), children);
}

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("div", { class: "scroll" },
    createElement("table", {},
      createElement("thead", {}, createRow("th", headings)),
      createElement("tbody", {}, rows.map((cells) => createRow("td", cells)))));
}

const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

function formatCount(count) {
  return countFormat.format(count);
}

function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toLocaleString();
}

function formatDuration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(seconds < 10 ? 1 : 0)}s`;
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) return `${minutes}m ${Math.floor(seconds % 60)}s`;
  return `${Math.floor(minutes / 60)}h ${minutes % 60}m`;
}
